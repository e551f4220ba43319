# A dead broker's decommission and another region's moves waited for each other

Reproducer: `decommission-deadlock`. Found by an independent model tester of gate and moves.

**Symptom.** 30 moves waited for the dead broker, and no move off it was planned.

**Cause.** A group has one move, and only a lost disk could preempt it.

**Fix.** A replica on a decommissioning broker that is dead or full is replaced first, and preempts the other move. Like a lost one, it does not keep a finished swap from ending, and its replacement does not wait for permits that wait for it.

**Tests.** `PermitExitTest#deadBrokerIsDecommissionedWhileAnotherRegionWaitsForIt`; `PermitLivenessTest` runs seeded sequences of permits, moves and faults.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** A preempted move copies again later.
