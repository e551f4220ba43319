# A batch of millions of headers crashed every broker

Script `record-headers-crash-brokers`, found by an independent model tester of public reports.

- **Showed as:** one valid gzip batch of 29 KB, with 15 million empty headers, ended all three brokers with `OutOfMemoryError` when compaction reached it, again after each restart. A lookup by time did the same.
- **Cause:** compaction and lookups used Kafka's iterator, which allocates three objects for a header of two bytes.
- **Fix:** `RecordCursor` streams a batch through a 4 KiB buffer. It digests keys, skips values and headers, and copies retained records as bytes. Lookups decompress on a worker.
- **Same mistake:** the limit of 500,000 keys per pass was checked only between batches, and one batch can hold millions. A pass now ends inside a batch, and keeps every record that it has not indexed, because such a tombstone has not removed its values.
- **Rejected:** a limit on headers. Stored batches and older gateways bypass it.
- **Tests:** `BatchRecordsTest.recordWithAMillionHeadersIsFoundAndCopiedWithoutAllocatingThem` (under 8 MB allocated), `CompactionTest.passIndexesOnlyAPartOfABatchWithMoreKeysThanItsLimit`.
- **Cost:** one hand-off between threads per lookup. A filtered batch keeps its base timestamp instead of taking that of its first record; consumers see the same timestamps.
