# A rollback never replaced a pod that was ready before each crash

Id: `rollback-skips-crash-loop`. An independent model tester found this regression of [crash-applies-blocked-rollout](crash-applies-blocked-rollout.md). A broker's new revision exited 18 s after each start. 150 s after `helm rollback`, it still had that revision if it had a backlog or another region was down.

**Cause.** Each run was ready, so the rollout awaited every restart. While the process ran, its permit was still recovering, or the gate blocked a new one. The wrong guess was that a ready run proves a revision.

**Fix.** For each node, the operator records on the StatefulSet the last 10 revisions on which it has served with no active permit (`RevisionHistory`). A rollout awaits a restart only if it leads from a recorded revision to an unrecorded one.

**Rejected by reasoning.** Counting consecutive crashes brings the first bug back at the limit. Exempting only pods with a recovering permit misses the rollback during an outage.

**Tests.** `StopPlannerTest.repairReplacesAPodThatCrashesAfterEachReadyRun` and `RevisionHistoryTest`.

**Cost and limit.** One patch per node and revision. By reading: if a revision has once been in sync and then crashes after each ready run, a rollout to an unrecorded revision needs a permit while the process is up. Deleting the pod ends that wait.
