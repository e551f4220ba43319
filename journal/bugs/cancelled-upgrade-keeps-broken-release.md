# A cancelled upgrade kept a node on a broken release

Id: `cancelled-upgrade-keeps-broken-release`. Found by a model's reading of [the previous fix](repeated-crash-pins-blocked-upgrade.md); shown with a supervisor and stand-in nodes.

**Symptom.** A node crashed twice while `supervisor upgrade` waited, so it was started from the requested release, on which it never came up. After a cancellation, which the command's timeout also sends, or a restart of the supervisor, its next start used that release too.

**Cause.** The start stored the requested release as the node's own. The previous one was only in memory, and was used only while the task was open.

**Fix.** An optional field of the state file keeps the previous release, and the next start returns to it. The field is removed once the start counts as the task's restart or, after a cancellation, once the controllers report the process as up.

**Rejected, without building it.** Reverting at every cancellation: a node that a rollback had just repaired would return to the broken release at its next crash.

**Tests.** Both cases of `SupervisorTest#releaseThatNeverCameUpIsRevertedAfterACancellationOrASupervisorRestart` fail without the fix. `releaseThatCameUpWithoutAPermitStaysAfterACancellation` passes either way.

**Limit.** A requested release that hangs instead of exiting still stays until its process is killed.
