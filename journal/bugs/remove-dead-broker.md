# The removal of a dead broker never ended

Reproducer: `remove-dead-broker`. Found by an independent model tester of gate and moves.

**Symptom.** Each permit was released 100 ms after its grant, before the confirmation arrived over the WAN.

**Cause.** Any granted permit of a dead, decommissioned broker was released in the next round.

**Fix.** It is released once confirmed. An unconfirmed grant is leased, so that an abandoned one still ends.

**Tests.** `PermitExitTest#grantOfARemovedBrokerLastsUntilItIsConfirmedOrAbandoned`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** An abandoned grant of such a broker blocks other regions for 30 s.
