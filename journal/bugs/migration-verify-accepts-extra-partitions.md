# `migration verify` accepted a copy with more partitions

Id: `migration-verify-accepts-extra-partitions`. Found by an independent model tester of the migration.

- **Showed as:** a topic that was created automatically had 3 partitions instead of 1, so keys changed their partition after the move.
- **Cause:** only a lower count was a finding.
- **Fix:** a higher count is a blocker too. The copy's settings are still not compared.
- **Test:** `MigrationTest.consumersContinueWithoutAGapAfterMirroring`.
