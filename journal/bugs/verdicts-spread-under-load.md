# Load got healthy brokers judged degraded

In the third [full-size run of 0.3.1](../where-the-time-goes.md), brokers logged `late_responses` about themselves 138 times. The causes below were inferred from each one's counters at that time, and then reproduced in simulation.

| Showed as | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| 15 brokers of the returned region within 5 s, as its producers came back, most at probes of 60 to 110 ms | Peers took 30 ms of loop delay for packet loss. A broker's own judgement compares that delay with its neighbors' and with its throughput; theirs did not. | A probe is late only beyond the loop delay that the peer reports, up to 225 ms. That also covers a [shared thread](../shared-loop-thread.md). | `LoadVerdictTest#aBrokerWhoseLoopIsAsLateAsItsNeighborsIsNotImpaired` |
| Brokers with 1.5 idle cores and commits of 60 to 100 ms, while [a cell collapsed](starved-cell-collapses.md) | One observer per region suffices, and a substitute's connections to the cell were full. | An observer that shares no active group ignores a stall while a neighbor gets prompt responses. | `LoadVerdictTest#anIdleObserversStalledConnectionIsNoEvidenceWhileItsNeighborGetsResponses` |
| The ring successors of the starved brokers were `unresponsive` four times. | Their probers were the late ones. | A degraded broker leaves that judgement to its predecessor, which already probes past it. | `LoadVerdictTest#aDegradedBrokerLeavesTheJudgementOfItsSuccessorToItsPredecessor` |
| With three brokers per region, one got all clients, and the region stored a fraction of its writes. | The rule that half of a region must remain ignored `late_responses` and restarts. | It counts both. | `RoutingPolicyTest#avoidsAGatewayOnlyForABetterOne`, `RoutingTest#aBusyBrokerKeepsItsClientsWhileAnotherOfThreeRestarts` |

**Cost.** Mild packet loss is harder to detect on a busy broker. A hung broker whose groups are idle can be suspected about 0.25 s later. In a region of three, a lossy broker keeps its clients while another restarts or is degraded. With a slow loop, the verdicts of 24 simulated seeds came at the same times with and without the first fix.

**Not kept.** Counting crashed brokers in the last rule: a lossy broker would keep its clients for as long as another stays down.

**Remains.** A broker that is much busier than its neighbors for minutes still judges itself slow. One that is starved for 650 ms is `unresponsive`, and loses its clients whatever remains. After a verdict, all clients return at once.
