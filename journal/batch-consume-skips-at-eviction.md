# librdkafka 2.0.2's consume() skips records in a rebalance

Script: `batch-consume-skips-at-eviction`. An independent model tester of outages found it. It is open: no fix in the server exists.

With a region cut off for 20 s, up to 287 of 10,000 records were never delivered. Kafka 4.4 shows the same in any rebalance, and librdkafka 2.13.2 does not.

**Cause.** `rd_kafka_q_serve_rkmessages` stores each record's offset while it fills the batch. A rebalance within the call purges the batch (`rd_kafka_purge_outdated_messages`), and the stored offsets are committed.

**Fix.** None in the server. A consumer that has returned those records from `poll` sends the same Fetch and OffsetCommit requests as one that has purged them. Ignoring the commit would break the first one's acknowledged offset.

**Alternatives and limits.** Exempting librdkafka 2.0 from eviction would remove only the rebalances of short outages, and would stall all its groups for 45 s in every long one, including those that use `poll`. Use `poll`, or a newer librdkafka.

Refusing the commit that such a member sends when its partitions are revoked would be a legal answer, but is no fix either. The automatic commit's timer also fires while `consume` fills its batch. That commit covers the same records, and is acknowledged in a stable group before any fault, when nothing distinguishes it from that of a consumer that has processed them.
