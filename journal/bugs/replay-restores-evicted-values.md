# A replay restored deleted keys and aborted records of a formerly compacted topic

Scripts `replay-restores-evicted-values` and `replay-restores-compacted-values`, found by an independent model tester of [the upload of compacted ranges](compacted-range-is-never-tiered.md).

- **Showed as:** after a crash, a region served a deleted value without its tombstone, and an aborted record to `read_committed`. The range was evicted and its objects were lost or not configured, or its segment file was lost. That upload caused the first two; 0.3.0 has the third.
- **Cause:** the replay stored the WAL's uncompacted batches in the missing range. Its guard read the current policy, `delete`, and the state at the replayed index, which has no tombstone mark yet. The upload's own guard needed the catalog.
- **Fix:** the log's record has the end of the compacted range, and is durable with every rewrite and eviction. A replay leaves a missing range below it to backfill.
- **Why it loses nothing:** the offset never exceeds the log's end, so each batch below it was in a segment or a gap when it became durable.
- **Test:** `TieredCompactedRangeTest.replayOfTheWalRestoresNoCompactedValue`. Its first version proved nothing, because a checkpoint had released the entries.
- **Cost:** one field, which 0.3.0 ignores. The WAL no longer repairs a lost file of that range.
- **Remains:** a log gets the field at its first start with this release, after that start's replay.
