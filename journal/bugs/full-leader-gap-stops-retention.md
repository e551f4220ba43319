# A leader's gap stopped retention when all disks were full

Id: `full-leader-gap-stops-retention`. Found by a model's reading of the code, and shown on the simulated cluster only.

- **Cause:** retention by time stops at the leader's gap, backfill pauses on a full disk, and leadership moves only to a healthier node. So nothing ever freed space.
- **Fix:** a full follower that has caught up with its leader proposes what has expired in its own log, after the same confirmation of the settings.
- **Test:** `ExpirationTest.retentionPassesTheGapOfALeaderWhenAllDisksAreFull`.
- **Cost:** up to three entries per partition and sweep instead of one, while disks are full.

## Retention by size

Found by a model code review, and shown on the simulated cluster only.

- **Cause:** the fix of [`full-follower-deletes-by-uncompacted-size`](full-follower-deletes-by-uncompacted-size.md) let followers propose only by time. The test above uses `retention.ms`, so it still passed, but a lower `retention.bytes` freed nothing.
- **Fix:** a full leader with a gap takes the offset from the [complete logs of the other voters](uncompacted-leader-deletes-by-size.md).
- **Test:** `ExpirationTest.sizeLimitCountsTheGapOfALeaderWhenAllDisksAreFull`.
- **Remains, by reading:** if every voter that answers has a gap and all disks are full, only the leader's own bytes count.
