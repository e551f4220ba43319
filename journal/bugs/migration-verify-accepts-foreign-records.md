# The verification accepted records that Kafka never had

Script: `migration-verify-accepts-foreign-records`. Found by an independent model tester.

- **Showed as:** a producer had moved too early. The command exited with 0, and the translated offset of a group lay behind that producer's records.
- **Cause:** the comparison explained Kafka's records, but skipped any record of the copy. It did not compare a partition that was empty in Kafka.
- **Fix:** each record of the copy needs an explanation too. It equals one of Kafka's, is in the copy's expiring prefix or equals a record there, or is superseded and precedes an offset that Kafka has compacted. `ForeignRecordFinder` looks up the skipped ranges.
- **The suggested fix** reported leading records as a difference, with exit code 0. They can be an early producer's as well as records that Kafka has deleted, so they block, and DeleteRecords is the remedy. Requiring an *earlier* original would refuse a batch that MirrorMaker's producer stored ahead of a refused one.
- **Undecidable:** a superseded value in a range that Kafka has compacted, or that has transaction markers, which leave the same holes for a consumer. No key's last value depends on it.
- **A temporary refusal,** which the generated logs showed: an expired duplicate behind retained records blocks if both clusters have deleted its original. It ends when those records expire. Excusing every old timestamp would excuse an early producer that sets its own.
- **Tests:** `GeneratedCopiesTest` (3,000 pairs of logs for each of three properties), `RecordComparisonTest.findsARecordThatOnlyTheCopyHas`, `MigrationTest.verifyDetectionOfForeignRecord`.
- **Cost:** none for an exact copy without compaction. Otherwise both partitions are read once more for each 500,000 duplicates, or records of a compacted topic's uncompacted tail.
