# A broker without a free byte never got its permit

Reproducer: `restart-full-disk`. Found by an independent model tester of gate and moves.

**Symptom.** Its permit stayed `DRAINING`, and blocked the other regions.

**Cause.** A broker acts on metadata only after storing it, so it never drained.

**Fix.** A node whose disk is full has already lost its leaders and clients, so it counts as drained. The first test passed without the fix, because the space reserve now holds the permit; it removes the reserve. A new request can replace its `WITHDRAWING` or `RECOVERING` permit.

**Rejected, without building it.** A time limit for all drains would cut slow, healthy ones short.

**Tests.** `PermitExitTest#brokerThatCannotStoreItsPermitIsGranted`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** Such a node may still have clients if its region has no better broker.
