# Backfill refused a batch that compaction had expanded

Id: `recompressed-batch-stops-backfill`. A lead from a model, shown on the simulated cluster only.

- **Showed as:** compaction removed one small record from a zstd batch of 4.2 MB, which then had just over 64 MiB. A replica's gap at that batch never filled.
- **Cause:** level 17 had found repetitions that are beyond the default level's window. The receiver refused a transfer above the transport's message limit, although transfers are sliced. That limit equals the default `kafka.max_decompressed_bytes`, without room for a codec's overhead.
- **Fix:** the receiver's limit is 80 MiB, above what that default can produce.
- **Rejected:** keeping the original batch. Its superseded values would outlive their tombstones.
- **Test:** `CompactionTest.backfillCopiesABatchThatRecompressionHasMadeLargerThanAMessage` fails without the fix.
- **Remains, by reading:** a higher `kafka.max_decompressed_bytes` admits batches that can exceed 80 MiB too. A complete fix splits the batch, which a rewrite cannot do.
