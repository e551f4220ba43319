# kubectl delete node stopped pods without the gate

Script: `delete-node-bypasses-gate`. An independent model tester of Kubernetes found it. It is narrowed, and the case that remains is below.

With region c down, a broker and the controller were deleted without a permit.

**Cause.** The pod garbage collector sets the phase `Failed` on running pods, and both the webhook's match condition and `NodePod` trusted the phase.

**Fix.** The match condition is gone, and `NodePod` reads the container's state. A `Failed` controller counts as unready, so that one on a machine that is really gone can be deleted.

**Alternatives and limits.** One case remains, by reading, since the stand-in proxy does not show it: Kubernetes removes `Failed` pods from their Services, so the webhook cannot reach a controller that still runs there, and allows its deletion. Refusing would leave the region without a reachable controller for good.

**Test.** `AdmissionReviewerTest.runningContainerOfAFailedPodNeedsAPermitUnlessItIsASilentController`, `KubernetesIT.webhookFailsClosedWithoutBlockingTheOperatorsOwnPods`. The script exits with 0 ("broker 101 kept running"). With `--control` it exits with 0.

**Cost.** An ended pod is replaced only while an operator replica runs.

## The controller of a deleted Node

**Fix.** A `Failed` controller pod whose container was last seen running counts as ready while its admin port accepts connections at the pod's own address (`AdminPortProbe`). Neither the webhook nor the reconciler then takes it for dead. Once its machine or process has stopped, it is replaced as before.

**Test.** `AdmissionReviewerTest.controllerOfAFailedPodNeedsAPermitWhileItListensAtThePodsAddress`.

**Cost.** The operator reaches the admin API only through the Service, whose name the certificate has, so the region gets no permits until that pod is gone. A controller whose pod network went with the Node cannot be told from a dead one, and does not reach its peers either.
