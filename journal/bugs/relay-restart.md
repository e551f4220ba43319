# The gate permitted the stop of the last relay

Reproducer: `relay-restart`. Found by an independent model tester of gate and moves.

**Symptom.** With the link between two regions cut, both nodes of the third got permits, and every partition lost its leader.

**Cause.** The gate never asked whether the remaining voters reach each other without the node, and controllers were exempt from its limits.

**Fix.** The remaining voters must list a session with each other in the probe. While a session between their regions is relayed, another node of this region must stay up without a permit. Status uses the same conditions.

**Tests.** `RemainingQuorumTest#lastRelayIsNotStopped`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** While a link is cut, the third region's last node cannot be restarted. Reports name relayed sessions only between brokers, and are up to a second old.
