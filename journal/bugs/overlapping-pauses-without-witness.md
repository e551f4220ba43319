# Overlapping pauses of a region's only two brokers unpinned producers

Listed by an independent model tester, from reading. Two brokers pause for 7 s each, with an overlap of 0.3 s. The first moved the second's producers 3 s into that pause.

**Cause.** The first broker had missed the renewals of its own 7 s, and no third broker could [replace its stale copy](../paused-broker-duplicates-records.md#overlapping-pauses-of-two-brokers) of the pins.

**Fix.** If a session has ended during a broker's own absence and no third broker was running, it assumes the latest possible renewal, which is now.

**Test.** `PeerPinExchangeTest.brokerThatResumesDuringAnotherPauseKeepsThePinsUntilTheirLeaseEnds`, without a witness.

**Cost.** If the neighbor has exited during that absence, its pinned producers wait for up to 10 s after the resumption.
