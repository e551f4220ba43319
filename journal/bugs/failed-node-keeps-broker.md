# A broker stayed on a failed Kubernetes node

Script: `failed-node-keeps-broker`. An independent model tester of Kubernetes found it.

The node of the controller and a broker failed, and the broker's pod was never replaced.

**Cause.** Kubernetes tries five deletions in a row, which the webhook refused while the controller was down, and then gives up.

**Fix.** A pod with the condition `DisruptionTarget` is a stop reason of the reconciler, under a permit. An unready controller with that condition is deleted when it gives no status.

**Alternatives and limits.** Kubernetes resets the condition after two minutes, which can be before the controller is back, so a reset condition counts too while the pod is unready.

**Test.** `StopPlannerTest.podsOfAFailedMachineAreRemovedAfterKubernetesHasGivenUp`. The script exits with 0 ("all pods run again, and all replicas are in sync"). With `--control` it exits with 0.

**Cost.** A pod whose preemption was refused is restarted under a permit.
