# The operator applied a blocked rollout to a crashed pod

Id: `crash-applies-blocked-rollout`. An independent model tester of Kubernetes found it. With one region down, a rollout of a missing image waited at the gate. A broker then crashed, the operator replaced its pod, and 0 of 6 partitions stayed writable.

**Cause.** A pod without a process was replaced at once, which is right for one that cannot start. It also cancelled the kubelet's restart of a working revision.

**Fix.** The operator annotates a ready pod with its restart count. A rollout leaves a pod alone from the end of that run until the next one is up or has failed (`RestartState`). The annotation survives a change of the operator's leader.

**Rejected by reasoning.** Requiring a permit does not help, because the gate exempts a dead node. Never replacing a pod that once was ready would keep a rollout from repairing a crash loop.

**Test.** `StopPlannerTest.rolloutDoesNotCancelTheRestartOfAPodThatWasReady` and `rolloutReplacesAPodWhoseRestartHasFailed`. The script had 6 of 6 partitions writable. It uses a stand-in kubelet.

**Cost.** One patch per container start. A rollout waits for the kubelet's backoff, and for a restarted process that runs without coming up; deleting that pod ends the wait. A run that was ready for less than one pass of the operator (3 s) can count as failed.
