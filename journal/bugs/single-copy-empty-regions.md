# Recovered partitions stayed leaderless if the other brokers started later

Reproducer: `single-copy-empty-regions`. Found by an independent model tester of recovery and upgrade.

**Symptom.** The two other brokers started on empty disks after the recovery. All 49 partitions stayed leaderless.

**Cause.** The recovery made voters of the last known disks. Their successors could be added only by a leader.

**Fix.** The first move after a recovery forces its target into the voters, if the survivor's log still ends with the uncommitted forced configuration and no other voter answers. No leader has existed then, so nothing is discarded.

**Rejected, without building it.** Refusing the recovery until a second region is up would leave the same state after one more disk change. Forcing whenever two disks are lost would discard data without consent; `secondLossOfTwoDisksNeedsANewPlan` guards that.

**Tests.** `SingleCopyRecoveryTest#brokersMayStartOnEmptyDisksAfterTheRecovery`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1. It now passes the plan's id.

**Cost.** If that disk is lost again before the election, or the survivor runs an earlier release, a second recovery is still needed.
