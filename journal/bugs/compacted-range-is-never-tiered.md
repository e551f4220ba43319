# Formerly compacted records never moved to object storage

Script `compacted-range-is-never-tiered`, found by an independent model tester of object storage.

- **Showed as:** a topic had one compaction pass, and then became tiered. All 20 MB stayed on the disks, and no metric counted them (2 of 2 runs).
- **Cause:** uploads started at the end of the compacted range, so that a replica could repeat a missed pass there.
- **Fix:** from feature level 3, each replica uploads that range as it is, and a tiered replica runs no pass. `retention.bytes` [asks the voters](../compaction-intent.md) for their sizes while it would delete in that range.
- **Test:** `TieredCompactedRangeTest`, which replaces `TieredLogTest.compactedRangeStaysOnTheDisk`.
- **Cost:** while a voter is down, `retention.bytes` does not delete in that range. The range no longer grows.
- **Rejected, uploading only after a complete pass,** which the tester suggested: progress is not stored, so each restart would rewrite the log once per 500,000 keys before the next upload.

## Why it loses nothing, and restores no key

| Risk | Rule |
| --- | --- |
| An object has a value whose tombstone another source has removed | The horizon advances only under a confirmed `compact` policy, which a tiered topic cannot get again. Every member had removed the values below it before, so objects mix as safely as backfill's sources. |
| After a restart, the WAL stores evicted records again, with the values that compaction had removed | A replay skips what an object covers. The catalog becomes durable with the log's segments, so such a batch is missing only if it was evicted or damaged. |
| A block has no batches | It is skipped, because S3 refuses a range of 0 bytes |
| Release 0.3.0 counts a pass over such objects as complete | They exist only from level 3 |
