# librdkafka could not read a large zstd batch after its compaction

Id: `recompressed-zstd-batch-unreadable`. Found by an independent model tester, on real processes.

- **Showed as:** kcat read a zstd batch with 60 MB of records. After compaction had removed one of them, it stopped there with `Invalid compressed data`.
- **Cause:** Kafka's streaming compressor writes no content size. librdkafka's `rd_kafka_zstd_decompress` then guesses ever larger buffers, and fails once a guess exceeds `receive.message.max.bytes`.
- **Fix:** compaction adds the content size to the frame's header, which costs 4 bytes per batch.
- **Rejected:** compressing in one call, which needs the whole decompressed batch in memory.
- **Test:** `BatchRecordsTest.filteredZstdBatchStatesItsContentSize` fails without the fix.
- **Limit:** a batch that an earlier release has compacted, or that its producer sent without a size, stays as it is until it loses a record. Raise `receive.message.max.bytes` for it.
