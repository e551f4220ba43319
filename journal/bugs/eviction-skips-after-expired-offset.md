# An eviction skipped records after an expired offset

Found by an independent tester of [the previous fix](eviction-skips-uncommitted-partition.md).

- **Symptom:** after a cut of 10 s, 5 or 6 of 8 default librdkafka groups never got the first records of their idle partitions. Apache Kafka: 0 of 8.
- **Cause:** any committed offset counted as a position for a successor. These were below the log start: the owner had reset to the end, and
  had committed nothing since. Its successor reset to the new end. An offset above the log end has the same effect.
- **Fix:** an offset outside the log counts as missing. `StartOffsets` replaces it by the log start if no record is older than the assignment, and
  otherwise evicts nobody. `LogRanges` looks up the start and end of all assigned partitions, because an eager rebalance resets the survivors' too.
  The lookups run in the last second of the eviction timeout and are valid for 3 s. Only an invalid offset causes a read of a record.
- **Tests:** `StartOffsetsTest`, and the script `eviction-skips-after-expired-offset`. `takeover.properties` with one broker per region
  had its longest first delivery after 2.06 s (one local run), against 2.01 and 2.07 s before.
- **Cost:** two lookups per group and partition when a region has been impaired for 0.5 s: 30,000 at full size, which was not measured.
  A partition that cannot answer delays its groups' evictions. A silent broker is reported once, so its members' eviction takes one
  more round of lookups, and is dropped if that fails.
- **Remaining,** until [the lookups moved to the assignment](eviction-replays-future-timestamps.md): retention can pass an offset between its lookup and the successor's Fetch. An offset that was above the end looks valid once
  the log has grown past it, until its owner commits. A classic group shows no assignment during a rebalance, so an eviction then checks nothing.

| Not built | Why |
| --- | --- |
| Check only offsets that were committed before the assignment | Retention can pass a later one, such as that before an idle partition's last transaction marker |
| Trust a recent commit | An application can commit the same expired offset again |
| Share the lookups among a shard's groups | The end must be read after the group's offset, or a valid commit can exceed it |
| Always replace an expired offset by the log start | A `latest` group would read the whole history |
