# `retention.bytes` deleted live keys before `upgrade finalize`

From an independent model's review of the documented limits; reproduced on 0.2.1.

- **Cause:** below feature level 2 the leader compares the voters' sizes, and went on without a voter that did not answer. That voter could be the only one whose compacted log was within the limit.
- **Fix:** on a compacted topic, every voter must answer.
- **Test:** `CompactionIntentTest.retentionBySizeOfACompactedTopicWaitsForEveryReplicaBelowLevel2`.
- **Cost:** below level 2, such a topic can exceed its size limit while a replica is down. Compaction and retention by time continue.
- **Remains:** below level 2 nothing records that a topic *was* compacted. If its policy has since become `delete`, the leader counts its own superseded records, as Kafka would. Waiting on every topic would fill the disks in a region's outage.
