# A viewer's read made an abandoned permit permanent

Reproducer: `viewer-token-renews-permit`. Found by an independent model tester of guards and input.

**Symptom.** One GET with another region's viewer token counted as the requester's reading of a grant, which then never expired.

**Cause.** Every reader renewed the lease, and a viewer was forwarded as its region's scheduler.

**Fix.** Only a caller with authority over the permit's region renews it. A viewer is forwarded under a name that no region can have, which needs no new field.

**Tests.** `PermitExitTest#schedulerOfAnotherRegionDoesNotRenewALease`, `AdminHttpServerTest`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** None.
