# `migration verify` accepted a copy that would delete its records

Id: `migration-ignores-settings`. A lead from a model's earlier review or test, shown with Apache Kafka, MirrorMaker and a local cluster.

**Symptom.** The command exited with 0 for a complete copy whose `retention.ms` would delete all records one day later, while Kafka kept them forever. MirrorMaker creates such a copy when Kafka's value is only a broker default.

**Cause.** It read only Kafka's settings. `migration check` reports such a default, but nothing compared the result.

**Fix.** It compares the effective settings of both topics, and reports a policy that only the copy has, and a lower `retention.ms`, `retention.bytes`, `min.compaction.lag.ms` or `delete.retention.ms` under a policy of both. A copy that retains more passes.

**Tests.** `MigrationTest#consumersContinueWithoutAGapAfterMirroring` fails without the fix. `CleanupSettingsTest` has the other settings.

**Cost.** The user of `--target-config` needs `DESCRIBE_CONFIGS`. Shorten a retention only after the verification.
