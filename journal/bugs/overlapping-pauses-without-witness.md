# Overlapping pauses of a region's only two brokers unpinned producers

Listed by an independent model tester, from reading. Two brokers pause for 7 s each, with an overlap of 0.3 s. `overlapping-pauses-duplicate-records` with two brokers then reordered 1,022 of 17,082 records, and none with the fix.

**Cause.** The first broker had missed the renewals of its own 7 s, and no third broker could [replace its stale copy](../paused-broker-duplicates-records.md#overlapping-pauses-of-two-brokers) of the pins.

**Fix.** If a session has ended during a broker's own absence and no third broker was running, it assumes the latest possible renewal, which is now.

**Test.** `PeerPinExchangeTest.brokerThatResumesDuringAnotherPauseKeepsThePinsUntilTheirLeaseEnds`, without a witness. Its first version passed without the fix, because the simulated broker read the queued renewals when it resumed. It now loses them, and fails 3 s into the second pause.

**Cost.** If the neighbor has exited during that absence, its pinned producers wait for up to 10 s after the resumption.
