# A cancelled removal left the broker decommissioned

Reproducer: `remove-timeout`. Found by an independent model tester of gate and moves.

**Symptom.** `broker remove --timeout` said that it had cancelled its task, but the broker kept no replicas and no clients.

**Cause.** Only the cancellation during the moves reversed the decommission, and it did so even if an operator had requested that before.

**Fix.** The task records whether it started the decommission, and every cancellation reverses exactly that. `broker decommission` does the same on Ctrl-C.

**Tests.** `SupervisorTest#cancelledRemovalRestoresTheBrokersState`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** Ctrl-C no longer leaves `broker decommission` running; `--no-wait` does.
