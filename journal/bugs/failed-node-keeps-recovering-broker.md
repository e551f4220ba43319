# A recovering broker stayed on a failed Kubernetes node

Id: `failed-node-keeps-recovering-broker`. An independent model tester of Kubernetes found it. The node of a broker and the controller failed while the broker caught up after a restart. 150 s later its pod was still there, and its permit blocked the other regions.

**Cause.** The operator requested no permit for a pod that had one. A `RECOVERING` or `WITHDRAWING` permit cannot be confirmed, and waits for its node.

**Fix.** For a pod that Kubernetes has tried to remove, the operator requests a new permit in those states, as it did for a disk's replacement. The controller replaces the old one if the node is dead. A rollout still halts at such a permit.

**Test.** `StopPlannerTest.endingPermitIsReplacedOnlyForAPodThatKubernetesIsRemoving`. With the script, all pods ran again and all replicas were in sync.
