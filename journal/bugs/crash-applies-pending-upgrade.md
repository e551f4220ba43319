# A supervisor applied a blocked upgrade to a crashed node

Id: `crash-applies-pending-upgrade`. A lead of the independent model tester who found the same mistake in the Kubernetes operator; shown with a supervisor and stand-in nodes.

**Symptom.** While `supervisor upgrade` to a release that cannot start waited for a permit, a crashed node was started from that release again and again. In another region's outage, its partitions would have had no majority.

**Cause.** Every start used the release of an open task, so that [a rollback repairs a controller that cannot start](cancelled-rollback.md).

**Fix.** Until the task has stopped the node, starts alternate between the node's own release and the task's, beginning with its own. A start from its own release does not complete the task.

**Rejected, without building it.** Changing the release only under a permit: a node that crashes repeatedly may never get one, so no rollback would reach it. Choosing by uptime is a guess.

**Test.** `SupervisorTest#upgradeWithoutAPermitDoesNotKeepACrashedNodeDown` fails without the fix.

**Cost and limit.** A repair takes one more failed start. After a second crash, a requested release that hangs instead of exiting stays until its process is killed.
