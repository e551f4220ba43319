# Replicas moved onto a full disk

Reproducer: `rebalance-onto-full-disk`. Found by an independent model tester of gate and moves.

**Symptom.** Rebalancing completed 28 moves to a broker whose disk was full. They were under-replicated at the next write.

**Cause.** Targets only had to be up, and a full target is in sync while nothing is written.

**Fix.** No rebalancing runs while a broker is degraded. Decommissions and recoveries choose targets that are not, and no swap admits a degraded target, except onto a replaced disk. Rebalancing and decommissions also respect the target's heap limit.

**Tests.** `RemainingQuorumTest#noReplicaMovesToAFullBroker`, `MoveStepTest#degradedTargetDoesNotBecomeAVoter`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** One degraded broker pauses rebalancing in all regions. `RemainingQuorumTest#noReplicaMovesToABrokerWithoutHeapForIt` fails without the heap limit.
