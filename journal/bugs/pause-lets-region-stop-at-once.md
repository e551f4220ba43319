# After a short pause, all brokers of a region stopped at once

An independent model tester found it.

**Symptom.** Two brokers waited after SIGTERM for a third to return. They paused for 8 s, resumed, and both exited.

**Cause.** A hung node is granted without the gate, and the last check omitted the limit per region and the need for another serving broker. A repeated last check also omitted the degraded peers.

**Fix.** The last check has all three conditions. Conflicting grants of one region are ordered like those of two regions, or they would block each other. A grant returns to `WAITING` if the region's capacity, or the process's own check, fails for 5 s, so its broker takes its clients back. Doing that for every blocker took the grant from a scheduler whose slow peer was in sync only at times. A failed neighbor stops counting once it is being decommissioned, because its moves wait for the permit.

**Test.** `LastCheckTest#brokersThatWereGrantedDuringAPauseStopInTurn` and `#lastBrokerOfARegionWaitsForItsNeighborUntilThatIsDecommissioned`.

**Cost.** A granted stop now waits if its last neighbor fails or a peer becomes degraded. The revived brokers drain for 5 s.

**Rejected.** Returning an exempt grant to `WAITING` when its node is reachable needs a new field, and misses a confirmed grant, whose requester may still send SIGKILL.
