# The supervisor ignored restarts after a restore

Reproducer: `permit-id-reused-after-restore`. Found by an independent model tester of the operator's tools.

**Symptom.** After a restore of the whole cluster, `broker restart` waited for the supervisor until its timeout.

**Cause.** Permit ids went back with the metadata, and the supervisor skipped a permit if any task, even a finished one, had its id.

**Fix.** Only open tasks count, and a task accepts only a permit of its own node.

**Tests.** `SupervisorTest#restartIsExecutedAlthoughAFinishedTaskHadItsPermitId`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** None.
