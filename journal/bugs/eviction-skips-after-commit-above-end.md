# An eviction skipped records after a commit above the log's end

Found by an independent model tester of [the check at the assignment](eviction-replays-future-timestamps.md), which caused it and had dropped its test case.

- **Symptom:** members committed offset 5 of empty partitions. After a cut, the successors of 6 of 6 groups skipped the outage's records.
- **Cause:** any commit after the assignment counted as its owner's position. Accepting that as an application's error was wrong: Apache Kafka does not rebalance there.
- **Fix:** an eviction first looks up the end of each partition with such an offset, and needs all to be within it. That replaces a rule that lowered an offset by 1.
- **Rejected:** lowering the offset to an earlier end would replay everything since the assignment, and a committed offset must not go back.
- **Test:** `StartOffsetsTest.ownersOffsetAboveTheEndPreventsEviction`.
- **Cost:** an eviction takes one lookup longer. A partition without a quorum delays its groups' evictions, as it did before that change.
