# The verification named an offset that skipped unread records

Script: `verify-advises-skipping-offset`. An independent model tester found it in [the fix for expired offsets](migrated-offset-below-log-start.md).

- **Showed as:** a group at offset 100, whose next 400 records had 8 minutes of retention left, was told that it belonged at 500. In a compacted topic, it was told that it belonged where it was.
- **Cause:** offsets were translated only by records that retention could not have removed.
- **Fix:** a group's next record is translated whenever the copy has it; otherwise the copy's first record is. If that record is itself expiring, no offset is safe, and the blocker says to let the group read it in Kafka first. The script, which expects an offset, therefore ends at that refusal.
- **Rejected:** exit code 0 at the exact offset. Kafka can keep an expired record for a whole segment, so the move could cost the group its backlog.
- **Tests:** the `time` cases of `RecordComparisonTest.translatesAnOffsetToTheCopyOfTheNextRecord`; `MigrationTest.verifyDetectionOfExpiringOffset`.
- **Cost:** up to one more read of each cluster's partition, if a group's next record is removable.
