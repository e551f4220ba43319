# The verification missed a lost tombstone with `compact,delete`

Script: `verify-misses-tombstone-with-delete-policy`. Found by an independent model tester of the migration.

- **Showed as:** Kafka removed a tombstone while MirrorMaker was down. `migration verify` exited with 0, and Stretchlog served the deleted value.
- **Cause:** with `delete` in the policy, every key that only the copy had was attributed to retention.
- **Fix:** retention explains such a key only if its record precedes all that Kafka still has, and has expired or is in a topic with `retention.bytes`.
- **Test:** two cases of `RecordComparisonTest.findsAMissingRecord`.
- **Cost and limit:** a key that DeleteRecords has removed only from Kafka is reported too. With `retention.bytes`, a lost tombstone of a leading key still looks like retention.
