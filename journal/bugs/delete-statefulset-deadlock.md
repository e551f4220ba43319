# Deleting the brokers' StatefulSet blocked all permits

Script: `delete-statefulset-deadlock`. An independent model tester of Kubernetes found it.

One broker stopped under a permit and never got a new pod.

**Cause.** The garbage collector deleted the old pods in any order, and the new StatefulSet stopped at the first that still existed.

**Fix.** The webhook refuses to stop a running pod that no StatefulSet would replace. The operator removes the stale owner reference, and the new StatefulSet adopts the pod, so nothing restarts.

**Test.** `AdmissionReviewerTest.podThatNoStatefulSetWouldReplaceIsNotStopped`, `KubernetesIT.podsOfADeletedStatefulSetKeepRunningAndAreAdopted`. The script exits with 0 ("all brokers run, and no permit is open"). With `--control` it exits with 0.

**Cost.** The operator's Role may patch pods.
