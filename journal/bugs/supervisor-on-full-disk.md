# A supervisor on a full disk started no node

Reproducer: `supervisor-on-full-disk-starts-no-node`. Found by an independent model tester of operations.

**Symptom.** After a reboot, every start failed with `No space left on device`, and left a temporary file. A requested restart stayed granted, and blocked the other regions.

**Cause.** A new supervisor rewrote `nodes.yaml` although it was unchanged, and a restart's task could not be stored.

**Fix.** An unchanged file is not written, a failed write deletes its temporary file, and a controller starts even if its URL cannot be recorded.

**Tests.** `SupervisorFullDiskTest#successorStartsANodeWithoutRewritingItsConfiguration` fails without the fix. The reproducer passed 1 of 1.

## The restart was then refused

Script: `full-supervisor-refuses-restart`. The first fix withdrew a restart that it could not store.

**Fix.** A restart that was requested at the controller needs no task, because its permit records it. The supervisor confirms the permit, signals the process, and starts the node as after a crash. It remembers the permit in memory, so that it spares the successor.

**Tests.** `SupervisorFullDiskTest#requestedRestartThatCannotBeRecordedIsExecutedOnce` fails without the fix.

**Still refused,** before the stop: a restart whose start must write, for an edited configuration or an unfinished task of that node (`#unrecordedRestartIsWithdrawnIfTheNodesConfigurationCannotBeWritten`). A supervisor's own commands, such as an upgrade, are files, and need space too. A reserve file was not tried: the writer that filled the disk can take the released space first.

**Cost.** `supervisor status` does not list such a restart. A supervisor that itself restarts while the node starts can stop the node once more, after another last check.

**A second path,** `full-supervisor-ignores-restart`, was found by an independent model tester of that fix. If the disk filled during a task, the attempt to record that task's error threw as well, and ended every poll before the requested restarts. `TaskRunner.recordError` now logs it. `SupervisorFullDiskTest#taskThatCannotBeRecordedDoesNotStopThePollForRequestedRestarts` fails without that.

In three of that tester's four runs the stopped node did not return either: its task could not record the stop, and renewed it every 30 s. `TaskRunner.recordStop` now starts the node of a plain restart as after a crash (`#nodeReturnsIfTheDiskFillsWhileItStops`). A node still stays down until there is space if the disk fills in the one poll between the two records of its task, or during an upgrade, a wipe or a change of address.
