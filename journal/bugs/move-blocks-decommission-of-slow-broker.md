# Another region's move blocked the decommission of a degraded broker

An independent model tester found it.

**Symptom.** The move waited for the degraded broker to be in sync, and the decommission for the move.

**Cause.** A partition has one move at a time, and only a lost, dead or full replica preempted another move.

**Fix.** Every degraded broker that is being decommissioned does. A full one is degraded too.

**Test.** `RepairProgressTest#decommissionOfADegradedBrokerPreemptsAnotherRegionsMove`. A slow disk alone did not show it: that replica is in sync now and then.

**Cost.** The other move is cancelled even if the degraded broker was in sync.

**Second cause.** The script still missed its limit of 75 s in two runs on a busy machine. `CopyQueue` copied only from a source in the same region, which here is the degraded broker. Such a source now competes with the other regions, and gets a task only while those are busy. Excluding it would leave a region with slow links without its fast source. `CatchUpTest#movedReplicaIsSeededFromOtherRegionsIfItsSourceIsDegraded` fails without that. The cost is that such a move crosses the WAN.

**The script's set-up** failed with "a lagging replica" when 20 ms in every 320 sufficed to keep up: a replica counts as in sync unless it misses the commit index of the previous scan, a second earlier. The script now shortens that time until the replica lags.
