# The supervisor stopped a node that could not start with its certificate

Found by a model's review of the code.

**Symptom.** A running node ignores an expired certificate, or a key that does not match. A planned restart stopped it, every start failed, and its confirmed permit blocked the other regions.

**Cause.** Before a stop, the supervisor checked [the configuration file](restart-with-invalid-configuration.md), but not the files that it names.

**Fix.** Before it confirms a grant, the supervisor runs the credential check of `check-config --id`, which moved to its module. On an error it cancels the task and withdraws the permit, so the command exits with 1. A removal needs no start, and is not checked.

**Test.** `SupervisorTest#restartIsCancelledWhileTheCertificateIsInvalid`: an expired certificate, another key, and a missing key. All three fail without the fix.

**Cost.** The node has been drained by then; checking every waiting task would load its keys ten times a second. A restart that coincides with a renewal, between its two files, is cancelled. So is one whose node would start but be unusable, such as a controller whose certificate lacks its host.

**Not covered.** The Kubernetes operator may not read Secrets, so it cannot check. There the first such pod stops the rollout.

**A regression,** `expired-client-ca-cancels-restart`, was found by an independent model tester of that fix. An expired CA cancelled every restart, although Java ignores a trust anchor's dates, and the node starts. Only `check-config` reports it now. `SupervisorTest#expiredAuthorityDoesNotPreventARestart` fails without that.
