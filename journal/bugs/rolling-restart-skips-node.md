# A rolling restart skipped a node

Reproducer: `rolling-restart-skips-node`. Found by an independent model tester of gate and moves.

**Symptom.** A node had another permit, which was later withdrawn. The command exited with 0 without restarting it.

**Cause.** A node with an open permit was taken to be about to restart anyway.

**Fix.** The controller answers `BLOCKED` while any of the nodes has a permit, and the command waits.

**Tests.** `PermitExitTest#rollingRestartDoesNotSkipANodeWithAPermit`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** It starts later, and not while a scheduler keeps requesting permits without a pause.
