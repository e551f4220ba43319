# A removed replica served deleted keys

Script `removed-replica-serves-deleted-keys`, found by an independent model tester of storage.

- **Showed as:** a replica was moved while its broker was down. The broker started without controllers and served 10 of 10 deleted keys.
- **Cause:** a detached replica forwarded only the reads at its end, and tombstone marks do not wait for a former member.
- **Fix:** `PartitionReplica.isTrusted` is false for a detached replica, which then serves no client, peer or backfill. A restarted replica of a compacted topic also forwards its clients' reads until it has a leader, since only members hear from one. Peers may still read it, because they ask only members.
- **Failed attempt:** waiting until it had caught up. A follower can be the first to commit a batch before that, and the simulator could not read the batch in 6 of 120 seeds.
- **Test:** `ReplicaTrustTest.replicaThatWasRemovedWhileDownServesNoDeletedKey`, at once and after 10 s.
- **Cost:** a region that restarts while it is cut off serves no compacted topic.

## A running broker that is cut off

Found by reading. Such a broker has had a leader, so it kept serving its old copy.

- **Fix:** `ReadLease` replaces the condition on the leader. A replica of a compacted topic returns records, also for a forwarded read, only within 5 s of the start of a successful ReadIndex. A tombstone that it lacks was committed after that start, and the horizon waits 5 s longer, so the consumer has all of `delete.retention.ms`. ListOffsets is confirmed too, so no consumer finds the beginning there, whatever the policy.
- **Rejected:** "has a leader", which a resumed process still believes; a ReadIndex per fetch, which adds a round trip to each.
- **Tests:** `ReplicaTrustTest.replicaThatWasRemovedWhileCutOffServesNoDeletedKey` and `cutOffReplicaOfACompactedTopicAnswersNoForwardedRead`; the control of `isolated-replica-misses-compaction`.
- **Cost:** no compacted topic is readable without a leader. The first read after 5 s waits for a ReadIndex, and a partition that is being read sends one every 2.5 s.

## What remains

Script `isolated-replica-misses-compaction`: the broker has also missed the change of `cleanup.policy`, and the consumer names an offset. The broker's disk and messages equal those of a run without that change, so it would have to refuse every topic.

We tried that, by requiring the lease of every replica without a leader. Seven test cases then failed, in `CatchUpTest`, `PartitionReadTest`, `ReplicaTrustTest`, `GapRecoveryTest` and `MoveTest`, because they read a cut-off or only surviving copy. Its records would be unreadable before `recover-from-single-copy`, which is final. So it was undone. Not tried: a first tombstone mark that waits until every broker has the new setting.
