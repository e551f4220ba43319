# recover-controllers loaded an older copy than its plan had shown

Script: `recover-with-moved-controller`.

Found by an independent model tester of recovery and upgrade. After a plan with all brokers reachable, the execution reached a controller at a new address that only one stale broker knew, and a topic was deleted.

**Cause.** Each controller chose from its own reports, and the plan, the execution and the new leader each chose anew.

**Fix.** Each choice asks all three controllers for the newest copy that they reach. They remember the version of the last plan, and refuse to execute with an older copy. The accepted version is durable on all three before the group forms, and no leader loads less. So the command line is unchanged.

**Tests.** Three cases of `ControllerRecoveryTest`: a moved controller, a source that fails before the execution, and one that fails after it. The script passes with and without its trigger.

**Cost.** All three controllers must run 0.2.1 and stay up until the metadata is loaded. If the accepted copy is lost meanwhile, the operator must plan and execute again. A plan is forgotten if all three controllers restart before its execution.
