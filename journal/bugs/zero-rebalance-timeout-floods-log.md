# A rebalance timeout of 0 flooded the log

Script: `zero-rebalance-timeout-floods-log`. An independent model tester of groups and connectors found it.

The coordinator logged 823,000 errors in 17 s.

**Cause.** The library repeats a rebalance that nobody joins after the group's rebalance timeout.

**Fix.** The coordinator raises a classic join's timeout to 1 s. The consumer protocol's timer does not repeat.

**Alternatives and limits.** A minimum in `ShardTimers` was rejected, because the initial rebalance delay uses the same timer.

**Test.** `GroupRequestLimitsTest.rebalanceTimeoutIsAtLeastOneSecond`. The script exits with 0 ("the brokers logged 6 errors in 7 s, and their logs have 5734 bytes"). With `--control` it exits with 0.

**Cost.** A rebalance can wait 1 s for a member that asked for less.
