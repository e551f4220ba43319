# Replay restored deleted keys in place of a log's last file

Script `replay-before-snapshot-restores-deleted-keys`, found by an independent model tester of storage.

- **Showed as:** a broker that started without a partition's last segment file served 100 deleted keys, and was in sync.
- **Cause:** replay left a gap only below the log's end, and the loss had lowered that end. The WAL had the values, but the tombstones had come through a snapshot and backfill, and no replica had them any more.
- **Fix:** a log stores the highest end of a lost or damaged segment, in the transaction that removes the segment, and replay compares with that. The field is optional, so older releases ignore it.
- **Rejected:** keeping that offset in memory. A second crash before the next checkpoint would replay the values.
- **Test:** `ReplicaTrustTest.replayBeforeASnapshotDoesNotFillALostEndWithDeletedValues`, with one start and with two.
- **Cost:** a compacted partition's lost end is copied from another region even if the WAL has it.
