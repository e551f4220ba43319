# Status ignored a move's target that already voted

Reproducer: `status-after-swap`. Found by an independent model tester of gate and moves.

**Symptom.** The target failed just after the swap. Status showed no under-replicated partition, and that any region could be lost.

**Cause.** Status judged the placement, which names the source until the move ends.

**Fix.** While a move is past `COPYING`, the region's replica is out of sync if the source or the target is, and a permit on either counts. Leaders also report outgoing voters, and two leaders' reports of one group are merged.

**Tests.** `RemainingQuorumTest#statusCountsAFailedTargetThatVotes`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** Cancelling a move to a dead broker shows the partition as under-replicated for a moment.
