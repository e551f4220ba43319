# A recommissioned broker was removed with its replicas

Reproducer: `remove-after-recommission`. Found by an independent model tester of gate and moves.

**Symptom.** `broker recommission` succeeded while a removal waited for its permit. The removal then stopped the broker for good, and exited with 0.

**Cause.** The supervisor checked the broker's state once, before it asked for the permit.

**Fix.** The controller refuses a recommission while a decommissioned broker has a permit to lose its disk. The supervisor checks the state again after the grant, and cancels a removal whose broker is active again. The command line refuses to recommission a removed broker.

**Rejected, without building it.** A mark on the permit would be dropped by earlier controllers.

**Tests.** `PermitExitTest#brokerIsNotRecommissionedUnderThePermitOfItsRemoval`, `SupervisorTest#recommissionedBrokerIsNotRemoved`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** A waiting removal must be cancelled before a recommission.
