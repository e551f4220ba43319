# A migrated group skipped its backlog after a successful verification

Script: `migrated-offset-below-log-start`. Found by an independent model tester of the migration.

- **Showed as:** a lagging group had offset 12,000 in Kafka and 4,819 in a copy that started at 9,957. `migration verify` exited with 0, `auto.offset.reset=latest` applied, and the group read 0 of 88,000 records.
- **Cause:** MirrorMaker rounds offsets down, and retention had deleted that record. The verification checked only the upper bound of a copied offset.
- **Fix:** an offset below the copy's log start, or at a record within the margin of 10 minutes before its expiry, is a blocker that names the exact offset. A group without unread records, or whose offset is out of range in Kafka too, loses nothing by moving and is not reported.
- **Test:** `MigrationTest.verifyDetectionOfExpiringOffset`.
- **Rejected, without building it:** requiring the exact offset wherever retention applies. It would block nearly every lagging group, also with days left.
- **Limit:** the result holds for that margin. A group that starts later can still find its offset expired.
