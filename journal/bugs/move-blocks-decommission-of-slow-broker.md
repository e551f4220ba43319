# Another region's move blocked the decommission of a degraded broker

An independent model tester found it.

**Symptom.** The move waited for the degraded broker to be in sync, and the decommission for the move.

**Cause.** A partition has one move at a time, and only a lost, dead or full replica preempted another move.

**Fix.** Every degraded broker that is being decommissioned does. A full one is degraded too.

**Test.** `RepairProgressTest#decommissionOfADegradedBrokerPreemptsAnotherRegionsMove`. A slow disk alone did not show it: that replica is in sync now and then.

**Cost.** The other move is cancelled even if the degraded broker was in sync.

**Script.** Its one complete run before this note missed the limit of 75 s, on a busy machine: the move was replanned, and ended seconds later. Why the copy took that long was not traced.
