# An uncompacted leader deleted a live key while its only follower was full

Script: `full-follower-permits-uncompacted-deletion`. Found by an independent model tester of [the fix for a backfilling follower](follower-gap-permits-uncompacted-deletion.md).

- **Showed as:** the leader had missed a compaction, one follower's disk was full, the other was cut off for 12 s, and all regions lost a key.
- **Cause:** a full follower reported no lower bound, for fear that it would stop retention.
- **Fix:** it reports one. The bound counts only while no complete or backfilling follower answers. The leader then commits no records, so its log does not grow.
- **Wrong guess:** it first counted beside a backfilling follower too, [which stopped retention](full-follower-stops-size-retention.md).
- **Test:** `ExpirationTest.uncompactedLeaderDeletesNoKeyBySizeWhileItsOnlyFollowerIsFull`.
- **Cost:** meanwhile, the leader's log can exceed `retention.bytes` by what the follower lacks.
