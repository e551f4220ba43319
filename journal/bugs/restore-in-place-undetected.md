# A restore over the existing files was not detected as a copy

A lead from an independent model tester, shown by a unit test only.

- **Cause:** `rsync -a --delete` skips the unchanged `origin.marker`, so its inode still matched the backup's record. The directory could then vote [as a volume's snapshot does](k1-restored-disk-votes.md).
- **Fix:** each start of an original replaces the marker and its record. An earlier backup's record then matches no file, whichever tool restores it.
- **Test:** `DirectoryOriginTest.backupOfAnEarlierStartIsDetectedIfTheRestoreLeavesTheMarkerAlone`, which fails without the fix. `k1-volume-snapshot-votes` now keeps both files to emulate a snapshot.
- **Cost:** five more fsyncs per start. After a crash or a full disk between the two steps there is no record until the next start, so a backup of that interval counts as an original.
- **Remains:** a backup of a running node that is restored in place before the node has started again.
