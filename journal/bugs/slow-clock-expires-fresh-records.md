# An isolated broker stamped with its slow clock

Script `slow-clock-expires-fresh-records`, found by an independent model tester.

- **Showed as:** a region whose clocks were 50 minutes slow was isolated for seconds. Records that it acknowledged after the heal expired at once in all regions.
- **Cause:** an isolated broker dropped the other regions' votes, on the assumption that it commits nothing. But it holds and retries the stamped bytes.
- **Fix:** the votes stay. `PartitionHost.append` refuses a batch with a LogAppendTime while no other region is connected, and replaces a stamp that is over 5 s from the agreed time. The second part is needed because the gateway retries the refused bytes.
- **Tests:** `LogAppendTimeTest.batchThatAnIsolatedBrokerStampedByItsWrongClockGetsTheAgreedTime`, `ClusterClockTest.isolatedNodeKeepsTheVotesOfTheOtherRegions`.
- **Cost:** an isolated broker fails such a batch at once instead of holding it for 2 s.
- **Remains:** while the other regions run 0.1.0, which reports no clock, a broker stamps with its own.
