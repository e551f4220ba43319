# One fast clock pinned LogAppendTime

Script `log-append-time-pinned` (K9), found by an independent model tester of recovery and upgrade.

- **Showed as:** region b was 30 days ahead, c was down, and a broker of a restarted. It stamped a record 30 days ahead, and since LogAppendTime never decreases, so was every later one.
- **Cause:** of two clocks that disagree the later one counted, and c's vote did not survive the restart.
- **Fix:** a batch gets a LogAppendTime only while `ClusterClock.isTimeAgreed`, and otherwise fails retriably. To keep such a broker writing, `ClockSkewStore` stores the regions' skews when they exceed 5 s.
- **Wrong guess:** restoring the skews unconditionally. They are relative to the local clock, so a clock that is set while the broker is down would get two votes. They count only if the first region that reports still has its stored skew.
- **Rejected:** stamping the earlier clock, which expires fresh records.
- **Test:** `LogAppendTimeTest.restartBesideOneWrongRegionStampsOnlyWithTheStoredVoteOfTheThird`.
- **Cost:** with one region down, a clock that is over 5 s wrong, and no usable stored vote, the restarted broker refuses batches that need a LogAppendTime until the clock is set or the region returns. Beside 0.1.0 nothing is refused, and nothing is pinned either.
