# An uncompacted leader deleted a live key while its only follower backfilled

Id: `follower-gap-permits-uncompacted-deletion`. Found by an independent model tester of the fix of `uncompacted-leader-deletes-by-size`, on real processes.

- **Showed as:** the leader had missed a compaction and exceeded `retention.bytes`. One compacted follower had a small gap, the other was cut off for 12 s, and all regions lost a key.
- **Cause:** a follower with any gap gave no offset, but its refusal counted as the required answer, so the leader's own size decided.
- **Fix:** a follower that is incomplete and not full reports the offset by the bytes that it has, in an optional field. Backfill only adds bytes, so that is a lower bound. The leader keeps to it if no complete follower answers.
- **Rejected:** no deletion until the backfill ends, which lets the log grow without a bound. Using the lower bound beside a complete follower too, which would let every partition grow by its gap after each outage.
- **Test:** `ExpirationTest.uncompactedLeaderDeletesNoKeyBySizeWhileItsOnlyFollowerBackfills` fails without the fix, and checks that retention continues.
- **Cost:** without a complete follower, a log can exceed `retention.bytes` by the size of a follower's gap.
- **Variants:** a [full follower](full-follower-permits-uncompacted-deletion.md), and [two uncompacted replicas](outage-permits-uncompacted-deletion.md).
