# A full follower deleted keys by its uncompacted size

Id: `full-follower-deletes-by-uncompacted-size`. Found by a model code review, and shown on the simulated cluster only.

- **Showed as:** on a `compact,delete` topic with `retention.bytes=50000`, all regions lost a key although the leader's log had under 2 KB.
- **Cause:** the fix of [`full-leader-gap-stops-retention`](full-leader-gap-stops-retention.md) lets a full follower propose a log start. It had no space to compact, and measured 100 KB.
- **Fix:** a follower proposes only by time.
- **Wrong guess:** that the replicas of a topic without `compact` hold equal bytes. An independent model tester changed the policy to `delete`, and lost the key again (script `full-follower-deletes-after-policy-change`).
- **Rejected:** letting it propose while the leader is full too, which only narrows. Suspending the leader's retention while its own pass is due would never free a full disk; as in Kafka, its log counts whether compacted or not.
- **Test:** `ExpirationTest.fullFollowerThatHasNotCompactedDeletesNoKeyBySize`.
- **Side effect:** while all three disks were full, the bytes in the leader's gap no longer counted towards `retention.bytes`.
- **Incomplete:** such a follower could become the leader. [`uncompacted-leader-deletes-by-size`](uncompacted-leader-deletes-by-size.md) fixes both.
