# In a rolling restart, the last check ignored a peer that became degraded after the grant

Found as a remainder of [starved-cell-collapses](starved-cell-collapses.md), and reproduced in the simulator.

**Symptom.** A granted broker was confirmed while a peer's disk took up to 900 ms per write, if that peer had an open permit. In a rolling restart every node that has yet to restart has one.

**Cause.** The peer's permit waits for the grant, so [the grant was exempt](last-check-ignores-degraded-peer.md) from waiting for that peer. But from feature level 2 a grant can return to `WAITING`, which ends that deadlock without a stop.

**Fix.** A degraded peer fails the last check of such a grant. After 5 s the grant returns to `WAITING`, as a drain does, and the peer restarts first.

**Test.** `RemainingQuorumTest#grantYieldsToADegradedPeerThatAwaitsItsOwnRestart` got `STOPPING` without the fix. The test of the exemption now runs at level 1, and another covers a confirmed permit.

**What remains.** The exemption stays for permits that cannot be taken back, because their requester may still send a signal: a confirmed one, its replacement, a reservation, and any grant below level 2. So a verdict between a scheduler's confirmation and the process's own check does not block the stop if that peer has a permit.

**Cost.** The broker is drained again after the peer's repair.
