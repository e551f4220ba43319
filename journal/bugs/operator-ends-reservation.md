# The Kubernetes operator ended other requesters' permits

Id: `operator-ends-reservation`. Found by a model's review of the [fix for concurrent uninstallations](k19-concurrent-uninstall.md), and shown in a unit test only.

**Symptom.** 15 s after `permit check-region --reserve`, the operator deleted the controller's pod. The restart released the permit, so another region could reserve and uninstall while a slow Helm went on to stop the first. `permit acquire` for a broker ended in the same way, and a rollout used either permit at once.

**Cause.** `StopPlanner` took every `STOPPING` permit for a stop that its webhook had admitted.

**Fix.** The operator uses and renews only its own permits and requested restarts. Another requester's permit serves only to remove a pod of a failed machine or of a deleted volume claim, whose removal Kubernetes has begun.

**Test.** `StopPlannerTest#anotherRequestersPermitIsNotUsedForARestart` fails without the fix.

**Cost.** If Helm is interrupted after the hook, the permit stays until it is revoked or the controller is restarted. This is `k20-abandoned-grant-blocks-regions`.
