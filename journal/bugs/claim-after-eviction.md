# A claim could not be deleted behind a permit that could not end

Script: `claim-after-eviction`. An independent model tester of Kubernetes found it.

After a permitted restart the volume did not mount, and every `kubectl delete pvc` was refused.

**Cause.** The open permit ends only when a new process registers, and a request to wipe the disk was refused beside it.

**Fix.** The controller replaces a dead node's active permit by the request, which must pass the gate at its confirmation (`PermitChanges.requestPermit`). The operator makes that request too, if a terminating claim meets another permit.

**Test.** `StopPlannerTest.stoppedPodThatKeepsADeletedClaimIsDeletedOnlyUnderAPermitToWipe`. The script exits with 0 ("the claim was deleted, and broker 101 is in sync on a new disk"). With `--control` it exits with 0.

**Cost.** None.
