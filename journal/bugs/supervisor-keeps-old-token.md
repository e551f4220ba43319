# The supervisor kept a replaced admin token

Reproducer: `supervisor-keeps-old-token`. Found by an independent model tester of guards and input.

**Symptom.** After the token was replaced and the controller restarted, no restart was executed and nothing was logged.

**Cause.** It derived its token once, and logged refusals at debug level.

**Fix.** After a 401 it warns and reads the file again.

**Rejected, without building it.** Reading the file at once would lose the running controller, which keeps the token that it started with.

**Tests.** `SupervisorTest#replacedAdminTokenIsReadAfterARefusal`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** The controller must restart before the supervisor.
