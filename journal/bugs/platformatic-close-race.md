# The @platformatic/kafka test driver could exit with 1 while it closed

`CompatibilityTest.everyClientProducesConsumesCommitsAndSeeksThroughARegionLoss` failed in one of five runs, after all its checks of that client's records and offsets had passed. The consumer's `close(true)` threw "Client is closed".

The stack and the client's source (2.20) show the cause. `close` first marks the client as closed, and then waits for the stream's commit in flight. If a rebalance refuses that commit, the client tries to rejoin, which throws. The test closes a member just after its region's return and the other member's departure, so such a refusal is a correct answer. Whether the 10 ms that each commit now waits make the race likelier was not measured.

The driver now closes its stream first, and logs a refused commit as it does at any other time. The test's checks are unchanged.
