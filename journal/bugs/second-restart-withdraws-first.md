# A second `broker restart` withdrew the first one's permit

Id: `second-restart-withdraws-first`. A lead from a model's earlier review or test, shown against a scripted controller only.

**Symptom.** Two commands for one node share a permit. When the second timed out or was interrupted, it withdrew that permit, so the first failed.

**Cause.** The controller returns a node's open permit to any request, and the command took it for its own.

**Fix.** The command lists the permits before its request, and does not withdraw one that was already open.

**Rejected, without building it.** A reason that is unique to each command. The controller recognizes a repeated restart by its reason, in order to replace the permit of a successor that hangs. Without that test, a waiting command would replace the first one's permit while the node is down.

**Test.** `StatusCommandsTest#restartThatTimesOutWithdrawsOnlyItsOwnPermit` fails without the fix.

**Limits.** The first command's withdrawal still ends the second, with an error, and two that start within one round trip both count as first. `permit acquire` is unchanged: its `--reason` identifies the requester, and a repeated command must be able to withdraw a grant that it has read.
