# Another region's move blocked the decommission of a degraded broker

An independent model tester found it.

**Symptom.** The move waited for the degraded broker to be in sync, and the decommission for the move.

**Cause.** A partition has one move at a time, and only a lost, dead or full replica preempted another move.

**Fix.** Every degraded broker that is being decommissioned does. A full one is degraded too.

**Test.** `RepairProgressTest#decommissionOfADegradedBrokerPreemptsAnotherRegionsMove`. A slow disk alone did not show it: that replica is in sync now and then.

**Cost.** The other move is cancelled even if the degraded broker was in sync.

**Still open.** The script missed its limit of 75 s in both complete runs, on a busy machine. The replacement was planned both times. One ended seconds later; the other had copied 3 of 94 MB, at 0.0 MB/s. From reading, `CopyQueue` prefers a source in the same region, which here is the degraded broker.
