# A full follower stopped retention by size

Script: `full-follower-stops-size-retention`. An independent model tester found it in [the fix for a full follower](full-follower-permits-uncompacted-deletion.md).

- **Showed as:** one follower was full and the other backfilling. Under a limit of 4 MB, the log start was still 0 after 36 MB; the second disk filled, and writes stopped.
- **Cause:** the leader kept to the lowest bound of the incomplete followers. A full one's never advances, while the backfilling one commits records.
- **Fix:** a full follower says that it is full, and counts only if no backfilling one answers.
- **Test:** `ExpirationTest.uncompactedLeaderDeletesNoKeyBySizeWhileItsOnlyFollowerBackfills`, with the other follower full.
