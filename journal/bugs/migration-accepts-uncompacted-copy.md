# `migration verify` accepted an uncompacted copy with the same size limit

Id: `migration-accepts-uncompacted-copy`. A lead from a model, shown only with a unit test.

**Symptom.** The settings of a `delete` copy of a `compact,delete` topic passed if `retention.bytes` was equal. Overwritten values count towards that limit only in the copy, so it can drop old keys that Kafka retains.

**Cause.** The [comparison](migration-ignores-settings.md) took each policy by itself, and assumed that a missing one retains more.

**Fix.** It reports `cleanup.policy` if only the original is compacted and the copy has a size limit.

**Test.** `CleanupSettingsTest` fails without the fix.
