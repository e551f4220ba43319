# A controller that outlived recover-controllers was never refused

Script: `old-controller-not-refused`.

Found by an independent model tester of safety leads. The old process kept running, and ended its replacement's sessions.

**Cause.** The epoch was checked only at registration, and the old image already named the old process.

**Fix.** The leader checks the history on every report, and stops a controller of another one after it has confirmed its own quorum. While the replacement runs, the old process gets no session and exits for that reason (`replaced-broker-resumes.md`).

**Tests.** `ControllerRecoveryTest.controllerThatHasRunSinceBeforeTheRecoveryStops`, `DuplicateProcessTest`. The script passes with and without its trigger.

**Cost.** About 25 bytes in each request to a controller.
