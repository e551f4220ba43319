# A disk full of superseded records stayed full

Script `full-disk-stops-compaction`, found by an independent model tester of storage.

- **Showed as:** 100 s after the last write, a broker held 104 MiB of superseded records and reported a full disk, with 466 MiB free.
- **Cause:** a rewrite refused to use the reserve. A full follower also has a gap, compaction waited for backfill, and backfill waited for space.
- **Fix:** a rewrite may write until half of the reserve is left, which it checks before each chunk. On a full disk, a replica compacts up to its first gap, and keeps all tombstones. Only a gap inside its range invalidates a pass, because each snapshot extends the gap behind it.
- **Tests:** `PartitionLogTest.rewriteUsesHalfOfTheReserveAndNoMore`, `CompactionTest.followerThatSupersededRecordsHaveFilledCompactsThemAndThenFillsItsGap`. The second first failed with the fix: the simulation's reserve of 256 KiB is smaller than the backfill that can be in flight, unlike the real 512 MiB.
- **Cost:** one `statvfs` per 256 KiB of a rewrite.
- **Remains:** a disk with less than half of its reserve is compacted only where nothing is retained.
