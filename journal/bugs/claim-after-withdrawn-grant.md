# The operator withdrew a dead broker's grant

Script: `claim-after-withdrawn-grant`. An independent model tester of Kubernetes found it.

The permit stayed `WITHDRAWING`, so the failed disk could not be replaced and all regions waited.

**Cause.** A withdrawal ends only when the process acknowledges it.

**Fix.** The operator withdraws a grant only while its node is up. The controller also replaces a dead node's `WITHDRAWING` permit by a new request.

**Test.** `StopPlannerTest.grantOfADeadNodeIsNotWithdrawn`. The script exits with 0 ("the claim was deleted, and broker 101 is in sync on a new disk"). With `--control` it exits with 0.

**Cost.** A dead node's unused grant stays until the node returns or the command is repeated.
