# The migration copied aborted records as committed ones

Id: `migration-exposes-aborted-records`. Found by an independent model tester of the migration.

- **Showed as:** `check` and `verify` exited with 0, and an aborted value was a key's last one in Stretchlog.
- **Cause:** MirrorMaker and the verifier read with `read_uncommitted`.
- **Fix:** both read committed records. The comparison accepts extra records, so `AbortedRecordFinder` also searches the copy for the records that only `read_uncommitted` returns. An open transaction hides everything after it, and is a blocker.
- **Tests:** `RecordComparisonTest.findsTheCopyOfAnAbortedRecord`, and `MigrationTest` with Apache Kafka.
- **Cost:** a partition whose offsets have holes is read at least twice more in Kafka.
