# K19: two regions could uninstall at once

Script: `k19-concurrent-uninstall`. An independent model tester of Kubernetes found it.

Both `helm uninstall` commands passed their check, and both regions stopped.

**Cause.** The check only read the status.

**Fix.** The hook runs `permit check-region --reserve`, which confirms the permit of the region's controller. No other region gets one until that controller is back.

**Alternatives and limits.** A permit for a whole region would be a new format, and is not needed.

**Test.** `KubernetesIT.reinstalledRegionRejoinsWithItsDisks`. The script exits with 0 ("the uninstallation succeeded in regions ['a']; regions ['a'] have no broker"). With `--control` it exits with 0.

**Cost.** If Helm is interrupted after the hook, [the permit stays](operator-ends-reservation.md). The hook needs an operator image of 0.2.1.
