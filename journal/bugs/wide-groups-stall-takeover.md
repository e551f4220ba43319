# The offset lookups of wide groups delayed takeovers and writes

Found by an independent model tester of [the lookups before evictions](eviction-skips-after-expired-offset.md).

- **Symptom:** 100 groups of a topic with 2,000 partitions took over after 13 to 23 s, and writes to another topic waited 7 s, against 0.5 s in 0.3.0.
- **Cause:** 400,000 lookups started at once, and a refused group read all its offsets at every tick.
- **Fix:** [moving the lookups to the assignment](eviction-replays-future-timestamps.md) made the script pass, but kept their number. A broker now sends at
  most 10,000 a second, and equal ones that wait are sent once. A test of all positions of a group is repeated only after 1 ms per partition.
- **Test:** `PacedOffsetLookupTest`.
- **Cost:** after an eviction, OffsetFetch waits 0.2 s per 1,000 distinct partitions of the coordinator's broker. A refused group's eviction follows its last
  missing commit by up to 1 ms per partition.
- **The script** failed three times after the fix, on an overloaded machine. Thread dumps showed 75 of its consumers registering per-partition metrics in JMX.
  With `metric.reporters` empty and the same bounds, one local run took over after 2.1 to 4.2 s, and the longest write took 0.6 s.
- **It failed three more times** after [the check of the logs' ends](eviction-skips-after-commit-above-end.md), on cores that other jobs saturated: 24 to 45 groups were late. That check looks up none of its offsets, which are 0.
  In the last run all groups were evicted 1.6 to 2.8 s after the cut. In 14 s the consumers' process got 8.6 s of CPU time, and its threads waited 213 s for a core. It was not repeated on idle cores.
