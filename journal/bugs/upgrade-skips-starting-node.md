# `supervisor upgrade` left a starting node on its old release

Reproducer: `upgrade-skips-starting-node`. Found by a model's review, and shown by an independent model tester.

**Cause.** The permit named the dead predecessor, and the registration of the process that was already starting counted as the restart.

**Fix.** A supervisor's task counts only a process that started after it was added, and otherwise asks for a new permit.

**Test.** `SupervisorTest#processThatStartedBeforeARequestDoesNotCountAsItsRestart`, which fails without the fix.

`broker restart` and `rolling-restart` had [the same mistake](restart-skips-starting-node.md).
