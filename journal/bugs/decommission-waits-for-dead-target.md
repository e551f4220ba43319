# A decommission waited for a target that had died

An independent model tester found it.

**Symptom.** Its moves stayed in `copying`, although the region had other brokers.

**Cause.** A move was planned again only if its target lost its disk or was decommissioned.

**Fix.** It is cancelled if its target is dead and has no permit, and another broker can take the replica.

**Test.** `MoveDiskSpaceTest#decommissionLeavesATargetThatHasDied`.

**Cost.** A target that crashes and returns has lost its partial copies.
