# A range that nobody held could not be abandoned during a disk replacement

Reproducer: `abandon-gap-with-lost-disk`. Found by an independent model tester of recovery and upgrade.

**Symptom.** With a damaged batch on the survivor and the third region on empty disks, every plan was empty and consumers stopped at the gap.

**Cause.** The plan needed an answer from the replica on the lost disk, and the empty target of its move counted as holding everything.

**Fix.** Members on lost disks are left out, and so is a target that the leader has not added yet. Every other member must still answer. In the set-up that failed, the plan changed just after a broker's start and was refused; the script now prints it once more, as the runbook says.

**Tests.** `GapRecoveryTest#rangeIsAbandonedWhileTheThirdReplicasDiskIsLost`.

**Measured.** With the fix, the reproducer passed 1 of 1 (1 more failed in set-up, on overloaded cores), and its control passed 1 of 1. It now passes the plan's id.

**Cost.** None.
