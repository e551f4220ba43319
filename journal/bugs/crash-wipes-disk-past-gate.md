# A crashed broker's volume was deleted past the gate

Script: `crash-wipes-disk-past-gate`. An independent model tester of Kubernetes found it.

With a claim terminating and region c down, the broker crashed, the operator deleted its pod, and 3 of 6 partitions lost their quorum.

**Cause.** A pod without a process needed no permit, although its deletion is what releases the volume.

**Fix.** The reconciler and the webhook require a confirmed permit to wipe for every scheduled pod whose claim is terminating, also without a status, unless the claim has `skip-permit` or the disk is unused. The webhook now also sees the deletion of ended pods.

**Alternatives and limits.** Any open permit was confirmed before, also an exempt one that keeps the disk. The operator now requests its replacement.

**Test.** `StopPlannerTest.stoppedPodThatKeepsADeletedClaimIsDeletedOnlyUnderAPermitToWipe`, `AdmissionReviewerTest.deadPodThatKeepsADeletedClaimNeedsAPermitToWipe`. The script exits with 0 ("the disk was kept, and partitions [0, 1, 2, 3, 4, 5] accept writes"). With `--control` it exits with 0.

**Cost.** An ended pod is replaced only while an operator replica runs.
