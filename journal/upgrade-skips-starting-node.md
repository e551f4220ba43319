# `supervisor upgrade` left a starting node on its old release

Reproducer: `upgrade-skips-starting-node`. Found by a model's review, and shown by an independent model tester.

**Cause.** The permit named the dead predecessor, and the registration of the process that was already starting counted as the restart.

**Fix.** A supervisor's task counts only a process that started after it was added, and otherwise asks for a new permit.

**Test.** `SupervisorTest#processThatStartedBeforeARequestDoesNotCountAsItsRestart`, which fails without the fix.

**Remains** (`restart-skips-starting-node`; no fix has been tried). For `broker restart` and `rolling-restart` the controller decides, and it does not know when a process started. A node that is starting during both an edit and the request keeps its old settings.
