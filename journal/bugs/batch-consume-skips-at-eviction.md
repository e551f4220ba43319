# librdkafka 2.0.2's consume() skips records in a rebalance

Script: `batch-consume-skips-at-eviction`. An independent model tester of outages found it. The last section removes the rebalances that Kafka would not start.

With a region cut off for 20 s, up to 287 of 10,000 records were never delivered. Kafka 4.4 shows the same in any rebalance, and librdkafka 2.13.2 does not.

**Cause.** `rd_kafka_q_serve_rkmessages` stores each record's offset while it fills the batch. A rebalance within the call purges the batch (`rd_kafka_purge_outdated_messages`), and the stored offsets are committed.

**Fix.** None in the server. A consumer that has returned those records from `poll` sends the same Fetch and OffsetCommit requests as one that has purged them. Ignoring the commit would break the first one's acknowledged offset.

**Alternatives and limits.** Exempting librdkafka 2.0 from eviction would remove only the rebalances of short outages, and would stall all its groups for 45 s in every long one, including those that use `poll`. Use `poll`, or a newer librdkafka.

Refusing the commit that such a member sends when its partitions are revoked would be a legal answer, but is no fix either. The automatic commit's timer also fires while `consume` fills its batch. That commit covers the same records, and is acknowledged in a stable group before any fault, when nothing distinguishes it from that of a consumer that has processed them.

## No early rebalance in such a group

The first alternative above is now built: a 45 s stall is better than a loss that Kafka would not cause. Stretchlog then starts a rebalance only where Kafka does.

- The gateway marks JoinGroup and Heartbeat of a client that may be librdkafka before 2.1, whose changelog has the fixes of the batch API. The mark is stored in `MemberRecord`, so a successor knows it for members that can no longer send a heartbeat.
- One such member exempts the whole group, because the members that remain skip records too. Only members that the library still has count, so eviction resumes when the last has left.
- The removal of an unused member id after 3 s also started a rebalance, and is exempt too.
- A renamed or nameless librdkafka cannot be told from some other libraries. They get the slow takeover, which is the safe error.

**Test.** `EvictionTest.groupWaitsForTheSessionTimeoutOnlyWithLibrdkafkaBeforeVersion21` and the two after it. The promise check's group member and the fault matrix now load librdkafka 2.13, with unchanged bounds. The promise check's producers keep the system's library.

**Cost.** Groups of these versions that only call `poll` wait too. A gateway or coordinator of 0.2.1 still evicts them.
