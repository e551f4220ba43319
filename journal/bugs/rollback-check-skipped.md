# A rollback skipped its check while the controller was silent

Reproducer: `rollback-check-skipped`. Found by an independent model tester of the operator's tools.

**Symptom.** With the controller paused, `supervisor upgrade` to 0.1.0 continued in a finalized cluster, and stopped a node that then could not start.

**Cause.** The command continued after any error of the check, so that it could replace a controller that does not start.

**Fix.** Without an answer it assumes the highest feature level, and accepts only a release that supports it.

**Tests.** `PermitCommandsTest`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** To roll back to 0.1.0 while no controller answers, restart the supervisor from that release.
