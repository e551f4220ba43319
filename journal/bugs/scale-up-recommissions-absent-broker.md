# A broker without a process was recommissioned

Reproducer: `scale-up-recommissions-absent-broker`. Found by an independent model tester.

**Symptom.** After a scale-up whose pod could not be scheduled, 3 of 6 new partitions had a replica on it, and stalled in another region's outage.

**Cause.** Only the command line checked that a decommissioned broker runs.

**Fix.** The controller refuses it for every caller. The Kubernetes operator waits for the process, and a cancelled removal leaves a dead broker decommissioned.

**Tests.** `PermitExitTest#decommissionedBrokerIsRecommissionedOnlyWhileItRuns` and `SupervisorTest#cancelledRemovalLeavesADeadBrokerDecommissioned`, which fail without the fix; `ScalePlanTest#brokerWithoutAProcessIsNotRecommissioned`.
