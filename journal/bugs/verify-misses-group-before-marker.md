# The verification missed a finished group before a transaction marker

Script: `verify-misses-group-before-marker`. Found by an independent model tester of the migration.

- **Showed as:** `migration verify` exited with 0, and a group that had nothing left to read in Kafka read 999 of 1,000 records again.
- **Cause:** a group counted as finished only at Kafka's end offset, which includes markers and aborted records.
- **Fix:** it also counts as finished after the last committed record.
- **Test:** `MigrationTest.verifyDetectionOfOutdatedOffsetBeforeMarker`.
- **Unchanged:** `migration check` reads no records, so it can miss an offset that MirrorMaker will not copy. The verification reports that offset as missing.
