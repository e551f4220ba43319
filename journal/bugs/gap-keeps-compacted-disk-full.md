# A full broker never compacted the records behind a gap

Script `gap-keeps-compacted-disk-full`, found by an independent model tester of storage.

- **Showed as:** a broker that became full during backfill kept 99 MiB, of which 5 MB were live, and stayed out of sync (3 of 3 runs).
- **Cause:** a pass ended at the first gap, and backfill waited for space.
- **Fix:** on a full disk, a pass indexes every held range, and [the tombstones in the gaps](full-replica-keeps-deleted-values.md). A full follower also repeats the other replicas' committed passes, because its own dirty ratio no longer grows.
- **Test:** `CompactionTest.fullFollowerCompactsTheRecordsBehindItsGap`.
- **Cost:** each backfill resets that progress, so a disk that becomes full again repeats the pass.

## Why it loses nothing

| Risk | Rule |
| --- | --- |
| The replica becomes the only one | It removes a value only for a successor that it holds, or for a committed tombstone. The rewrite syncs the log first, so a crash keeps the successor. |
| Backfill adds a value or an aborted batch before a removed tombstone or marker | Both stay behind the first gap |
| The tombstone horizon, or retention by size, trusts the pass | The compacted offset does not pass the first gap. The further progress is only in memory, and no peer sees it. |
| A 0.3.0 replica deletes by its uncompacted size | The limit is committed first, as before. No message or format changes. |
| The gap has records younger than `min.compaction.lag.ms` | A new limit ends with a held record of that age |

## Not built

Compaction during every backfill, which the tester suggested: each pass rewrites the whole log, and competes with the repair for the disk.
