# A lookup read the whole log many times

Script `max-timestamp-rescans-log`, found by an independent model tester.

- **Showed as:** after DeleteRecords inside a batch, one `MAX_TIMESTAMP` lookup read 23 GB of a 1 GB log.
- **Cause:** the batch's header still had the deleted timestamp. Each step of the bisection found that batch, and then read on sequentially.
- **Fix:** the lookup continues in the index, from the batch's end.
- **Test:** `PartitionReadTest.lookupAfterATrimInsideABatchUsesTheIndex`.
- **Cost:** none.
