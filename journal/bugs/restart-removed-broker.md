# A removed broker was reported as restarted

Reproducer: `restart-removed-broker`. Found by an independent model tester of gate and moves.

**Symptom.** `broker restart` of a removed broker printed that it was in sync.

**Cause.** Any permit of a dead, decommissioned broker ended as `RELEASED`.

**Fix.** Such a restart is refused, and one that is already recorded ends as `WITHDRAWN`.

**Tests.** `PermitExitTest#removedBrokerIsNeverReportedAsRestarted`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** A decommissioned broker whose restart takes over 4 s is reported as not restarted.
