# WAL replay restored compacted values

Script `wal-replay-restores-deleted-keys`, found by an independent model tester.

- **Showed as:** a broker started without one segment file of a compacted topic, and then served 35 of 100 deleted keys for good.
- **Cause:** replay stored the original batches wherever the log did not cover them. The values returned, while the later file had already lost their tombstones.
- **Fix:** in a compacted partition, an entry is not stored below the log's end. That range stays a gap, and backfill copies it from a replica that the tombstone mark has waited for.
- **Rejected:** a checkpoint before each mark, which would flush every group of the broker after each pass.
- **Test:** `ReplicaTrustTest.replayDoesNotFillALostFileWithValuesWhoseTombstonesAreRemoved`.
- **Cost:** such a file is repaired from another region although the WAL has its batches, as it is after any checkpoint.
