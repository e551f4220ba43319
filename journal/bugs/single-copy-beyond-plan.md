# A single-copy recovery went beyond its plan

Reproducer: `single-copy-beyond-plan`. Found by an independent model tester of recovery and upgrade.

**Symptom.** A broker restarted between the plan and `--accept-data-loss`. The execution abandoned a partition that the plan had not listed, with over 4,700 of its 5,000 records.

**Cause.** The execution probed again and acted on whatever it found. A broker that missed one probe, or had not opened its replicas yet, counted as lost.

**Fix.** The plan has an id, a digest of every kept copy, abandoned member and lost range. The leader computes it again from the evidence that it executes on, and refuses another. A broker that is starting on a member's disk counts as present.

**Rejected, without building it.** Remembering the last plan on the leader would keep the command line unchanged, but fails open after a leader change.

**Tests.** `SingleCopyRecoveryTest#planThatHasChangedIsNotExecuted`, `RecoveryCandidateTest#brokerThatHasNotOpenedItsReplicaIsNotLost`.

**Measured.** With the fix, the reproducer passed 1 of 1 (1 more failed in set-up, on overloaded cores), and its control passed 1 of 1. It now passes the plan's id.

**Cost.** The command takes an argument. An interrupted recovery needs a new plan. The command line and the controller leader must both be of 0.2.1, or both older.
