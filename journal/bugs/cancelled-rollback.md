# A cancelled rollback applied to the next crash

Reproducer: `cancelled-rollback`. Found by an independent model tester of recovery and upgrade.

**Symptom.** A rollback timed out before any restart. After `upgrade finalize`, a crashed broker was started on 0.1.0 again and again.

**Cause.** The supervisor stored the release for the whole region when it accepted the request.

**Fix.** The release belongs to the task, and becomes a node's only when a process starts from it. The records are deleted when the supervisor's own release changes.

**Rejected, without building it.** Setting it only after a permit would not repair a controller that cannot start, so a crashing node also uses the release of an open task.

**Tests.** `SupervisorTest#cancelledUpgradeDoesNotApplyToTheNextCrash`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** The check against the feature level is still only in the command line, so that of 0.1.0 does not make it.
