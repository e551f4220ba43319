# A permit that skipped `WAITING` ignored degraded peers

Found by a model's review of the code.

**Symptom.** A hung broker got a replacement permit, resumed, and passed its last check for a wipe while a peer's disk took up to 900 ms per write.

**Cause.** Only `WAITING` checked for degraded peers. A replacement starts as `GRANTED` or `DRAINING`, and a hung node's permit skips the check too.

**Wrong guess.** That it concerns a node that stays dead. Degraded peers never block one, on any path.

**Fix.** The last check includes the condition until it has passed once.

**Test.** `RemainingQuorumTest#replacementPermitOfAResumedBrokerWaitsForADegradedPeer`, which fails without the fix.

**Regression.** An independent model tester showed that the grant and the degraded peer's own restart then waited for each other (`grant-blocks-degraded-peer-restart`). A peer with an open permit no longer blocks an active one. `RemainingQuorumTest#grantDoesNotWaitForADegradedPeerWhoseRestartWaitsForIt` fails without that.

**Cost.** A drained node waits if a peer becomes degraded before the confirmation.
