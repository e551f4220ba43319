# Concurrent lookups by time exhausted the heap

Script `time-lookup-exhausts-heap`, found by an independent model tester.

- **Showed as:** twelve clients asked for the offsets of 500 partitions by time, and a broker with 2 GiB ended with `OutOfMemoryError`.
- **Cause:** each lookup reads an index block or a batch, and only the lookups of one request were bounded.
- **Fix:** `LookupQueue` runs four per broker, forwarded ones included. Waiting lookups hold no records.
- **Nearby:** if a batch's match lay before the log start, the lookup read the whole rest of the log, and `MAX_TIMESTAMP` did so for each step of its bisection. It now continues in the index.
- **Tests:** `PartitionReadTest.concurrentLookupsByTimeHoldFewBlocksAtOnce`, `lookupAfterATrimInsideABatchUsesTheIndex`.
- **Cost:** a burst of lookups uses four read threads instead of eight. One that waits for 30 s, or behind 65,536 others, gets a retriable error.
