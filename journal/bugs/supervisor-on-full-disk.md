# A supervisor on a full disk started no node

Reproducer: `supervisor-on-full-disk-starts-no-node`. Found by an independent model tester of operations.

**Symptom.** After a reboot, every start failed with `No space left on device`, and left a temporary file. A requested restart stayed granted, and blocked the other regions.

**Cause.** A new supervisor rewrote `nodes.yaml` although it was unchanged, and a restart's task could not be stored.

**Fix.** An unchanged file is not written, a failed write deletes its temporary file, and a controller starts even if its URL cannot be recorded. A restart that cannot be stored is withdrawn, so the command fails at once.

**Tests.** `SupervisorTest#successorStartsANodeWithoutRewritingItsConfiguration` and `#requestedRestartThatCannotBeRecordedIsWithdrawn` fail without the fix. The reproducer passed 1 of 1.

**Open** (`full-supervisor-refuses-restart`). The restart is refused, not executed. A start with an edited configuration or another release also needs space. A reserve file was not tried: the writer that filled the disk can take the released space first.
