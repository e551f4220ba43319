# A broker with a new id could not complete a single-copy recovery

Reproducer: `single-copy-replacement-broker`. Found by an independent model tester.

**Symptom.** After the recovery, `broker add` and `broker decommission` of the lost broker left 54 of 54 partitions leaderless.

**Cause.** `MoveStep.continueRecovery` forced the vote only for the same id on another disk.

**Fix.** A decommissioning source qualifies too. As before, the probe must show that only the survivor answers and that the recovered voters have never had a leader.

**Test.** `SingleCopyRecoveryTest#brokerWithANewIdMayReplaceALostOneAfterTheRecovery`, which fails without the fix.
