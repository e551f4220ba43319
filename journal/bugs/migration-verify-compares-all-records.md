# `migration verify` missed a dropped record and a rewound group

Scripts `migration-verify-misses-record` and `migration-verify-misses-rewind`, found by an independent model tester of the migration's fixes.

- **Showed as:** exit code 0 with 20 of 21 records, and with a group at offset 100 that Kafka had at 40.
- **Cause:** the command compared only each partition's ends. After a refused batch, MirrorMaker's producer still stores the queued ones, and MirrorMaker never lowers an offset.
- **Fix:** `RecordComparison` requires Kafka's records to be a subsequence of the copy, which allows duplicates and takes constant memory. The match of a group's next record is its translated offset. Each cluster compacts by itself, so a compacted topic is compared by each key's last record, in passes over ranges of key digests.
- **Rejected:** record counts, which differ after duplicates; a set of all records, which needs memory in proportion to the topic.
- **Tests:** `RecordComparisonTest`, and `MigrationTest.consumersContinueWithoutAGapAfterMirroring` with Apache Kafka. Both scripts failed before the fix, and pass with and without their triggers.
- **Cost:** it reads both copies while the applications are stopped. It matches the earliest copy of a record, so after duplicates it can ask to set back a group that would have skipped nothing.
