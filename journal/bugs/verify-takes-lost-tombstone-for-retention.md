# The verification took a lost tombstone for retention by size

Script: `verify-takes-lost-tombstone-for-retention`. Found by an independent model tester.

- **Showed as:** exit code 0, and Stretchlog served a key that had been deleted in a `compact,delete` topic with `retention.bytes`.
- **Cause:** any size limit excused every leading key that only the copy had.
- **Fix:** the size limit excuses nothing, in either direction. The blocker names both remedies.
- **Rejected:** the suggested excuse when Kafka's log start is above 0 and its size is near the limit. A tombstone can be lost in such a topic too, so that is still a guess.
- **Test:** the cases `compact, b3, a1 b3` and `compact, a1 c3, a1 b2 c3` of `RecordComparisonTest.findsAMissingRecord` now apply to every size limit, because the comparison no longer knows it. `MigrationTest.verifyDetectionOfDeletedKey` has the limit on real clusters.
- **Cost:** if Kafka has deleted keys by size that the copy still has, the operator deletes them there too.
