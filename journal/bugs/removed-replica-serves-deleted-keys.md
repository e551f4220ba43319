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

## Forwarded reads of history

Found by a model's review of the lease.

- **Cause:** a forwarded read of a gap, or across regions, is a paced transfer, and `RangeReader` checked no lease. A replica without a lease even redirected the reader to a transfer, and the transfer started at the nearest replica although that had just refused.
- **Fix:** such a request sets `requires_read_lease`, and skips the replicas that have refused. Backfill needs no lease: its sources are members, which marks wait for. Lookups were already confirmed.
- **Test:** `ReplicaTrustTest.replicaWithoutALeaseTransfersNoRecordToAnotherRegionsConsumer`.
- **Refuted lead:** `ReplicaServer` still redirects to a transfer without checking the lease. That answer has no records, and the transfer checks it: the test fails without `requires_read_lease`.

## A broker that missed the policy

Script `isolated-replica-misses-compaction`: the broker has also missed the change of `cleanup.policy`, and the consumer names an offset. The broker's disk and messages equal those of a run without that change, so it would have to refuse every topic.

We tried that, by requiring the lease of every replica without a leader. Seven test cases then failed, in `CatchUpTest`, `PartitionReadTest`, `ReplicaTrustTest`, `GapRecoveryTest` and `MoveTest`, because they read a cut-off or only surviving copy. Its records would be unreadable before `recover-from-single-copy`, which is final. So it was undone.

- **Fix:** a replica that leaves after the first mark knows of compaction, because that mark waited for its pass. So only the first mark waits until the other brokers of each region with a replaced replica answer that they hold none. Until then the stale value can be read, but its tombstone too.
- **Test:** `ReplicaTrustTest.tombstoneStaysWhileAFormerReplicaMayNotKnowThatTheTopicIsCompacted`. The tests of the lease now let a first mark pass before their fault.
- **Wrong guess:** that the unit test covered the broker. It gave `PartitionHost` a locator without a broker list, which only a run on real processes showed.
- **Cost:** such a partition keeps its tombstones while one of those brokers is down or not upgraded.

## What remains

The mark does not wait for a decommissioned broker, and the script now uses one. It stays in the metadata for ever, and a stopped one cannot be told from a cut-off one, so waiting would keep tombstones for ever after each scale-down.

A last design had the controller record each decommission and policy change that a broker had not confirmed, so that only the affected topics would wait. It was not built, because **no wait can close the bug**. We ran the script's steps on real processes without a decommission: the broker confirmed the policy, and later started in isolation from an older directory that was not recognizable as a copy, like a volume snapshot. It served the deleted key. The members cannot know that such a copy exists, nor, by reading, a cut-off process whose node id has a successor. That run also found [the same for a recognizable copy](restored-copy-misses-compaction.md), which is fixed.

So only the stale replica can prevent the answer, and its disk and messages equal those of the only survivor of a disaster. The one complete fix is the undone one above, which makes that survivor unreadable.
