# `broker restart` counted a process that was already starting

Id: `restart-skips-starting-node`. Found by a model's review of the [same mistake in the supervisor](upgrade-skips-starting-node.md).

**Symptom.** After an edit of the configuration, `broker restart` exited with 0, and the broker had its old settings.

**Cause.** The permit named the dead predecessor and was granted at once. Any registration then made it `RECOVERING`, although the process had started before the request.

**Fix.** Only a confirmed restart is completed by a registration. A supervisor does not confirm while a process is starting, so the successor is newer than the request. A registration returns a `GRANTED` restart to `WAITING`, for the new process.

Two other paths led to the same success:

- A `WITHDRAWING` restart became `RELEASED`, for example after the supervisor had refused an invalid file. It now becomes `WITHDRAWN`.
- A second `broker restart` joined the `STOPPING` permit of an interrupted one. It now waits for that permit, or replaces it if the node is dead.

**Rejected, without building it.** Removing the exemption in `TaskRunner.handleUnplannedRestart`, which was the first guess: the command follows the permit, not the task, and a supervisor may never see the grant. A start time in the registration would compare two machines' clocks.

**Tests.** `PermitExitTest#processThatNoSchedulerHasConfirmedDoesNotCountAsARestart` and `#restartDoesNotJoinAnEarlierOneThatIsConfirmed` fail without the fix. The reproducer and its control each passed 1 of 1.

**Cost.** A node that crashes between the request and its confirmation is restarted once more, through the gate.

The script `restart-skips-starting-node` was deleted with the fix, and restored after a model review as one that must pass (mode `fixed`).
