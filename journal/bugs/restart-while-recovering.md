# A broker that hung while it caught up could not be restarted

Reproducer: `restart-while-recovering`. Found by an independent model tester of gate and moves.

**Symptom.** Its permit stayed `RECOVERING`, every new request was refused, and all regions waited.

**Cause.** Only the node could end that state.

**Fix.** A request replaces the active permit of a dead, hung or full node in one change, so the node stays counted as down. A request to wipe the disk can also replace one that keeps it, and passes the gate. The supervisor lets a task ask while an earlier one is still recovering.

**Rejected, without building it.** Changing the open permit in place would let its first requester confirm a wipe under an exemption that was meant for a restart, so the replacement has a new id.

**Tests.** `PermitExitTest#brokerThatHangsWhileRecoveringIsRestarted`, `PermitExitTest#diskOfADeadBrokerIsReplacedThroughTheGateDespiteItsPermit`, `SupervisorTest#taskBehindAHungRecoveryAsksForItsOwnPermit`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** The first command then exits with 1, because its permit is `WITHDRAWN`.
