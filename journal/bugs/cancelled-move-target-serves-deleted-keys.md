# The target of a cancelled move served deleted keys

Id: `cancelled-move-target-serves-deleted-keys`. Found by a model code review, and shown on the simulated cluster only.

- **Showed as:** a learner caught up and was cut off, its move was cancelled, and the topic became compacted. It served a value whose tombstone all members had removed.
- **Cause:** the [first mark](removed-replica-serves-deleted-keys.md) asked only regions whose member has a generation above 0. A cancelled move leaves the initial members.
- **Fix:** after any configuration entry but the first, the mark asks the other brokers of all regions.
- **Tests:** `ReplicaTrustTest.tombstoneStaysWhileTheTargetOfACancelledMoveMayNotKnowThatTheTopicIsCompacted`; `tombstoneOfAPartitionThatHasNeverMovedWaitsForNoOtherBroker` checks the limit.
- **Cost:** a partition that moved before its first mark waits for a broker that is down in any region, because nothing records the region of a cancelled move.
