# After an invalid edit, restarts used the old configuration

Found by a model's review of the code.

**Cause.** `StateStore` logged the error and kept the previous configuration, so a restart completed without the edit.

**Fix.** While the file cannot be loaded, the supervisor cancels each task that has not stopped its node and withdraws its permit, so the command exits with 1. Crashed nodes still start with the last valid file.

**Test.** `SupervisorTest#restartIsCancelledWhileTheConfigurationIsInvalid`, which fails without the fix.
