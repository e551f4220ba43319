# Concurrent lookups by time exhausted the heap

Script `time-lookup-exhausts-heap`, found by an independent model tester.

- **Showed as:** twelve clients asked for the offsets of 500 partitions by time, and a broker with 2 GiB ended with `OutOfMemoryError`.
- **Cause:** each lookup reads an index block or a batch, and only the lookups of one request were bounded.
- **Fix:** `LookupQueue` runs four per broker, forwarded ones included. Waiting lookups hold no records.
- **Test:** `PartitionReadTest.concurrentLookupsByTimeHoldFewBlocksAtOnce`.
- **Cost:** a burst of lookups uses four read threads instead of eight. One that waits for 30 s, or behind 65,536 others, gets a retriable error.
