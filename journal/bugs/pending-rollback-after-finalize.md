# A pending rollback was executed after `upgrade finalize`

Reproducer: `pending-rollback-after-finalize`. Found by an independent model tester of operations.

**Symptom.** A supervisor that had been down during the finalizing stopped its controller, and started 0.1.0 again and again. That permit blocked all regions.

**Cause.** Only the command line checked the release, when the request was made.

**Fix.** Before each step towards a stop, and before each start, the supervisor compares the task's release with the format version of its nodes' data directories, and cancels a task that is too old.

**Rejected, without building it.** Asking the controller for the level. After a reboot, nodes start on the pending release before any controller answers.

**Test.** `SupervisorTest#pendingRollbackIsNotExecutedAfterFinalizing` fails without the fix. The reproducer passed 1 of 1.

**Cost.** During a rollback, each poll reads the identity files.
