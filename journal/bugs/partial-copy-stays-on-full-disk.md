# The partial copy of a rewrite stayed on a full disk

A lead of an independent model tester, from reading.

- **Cause:** a failed rewrite deleted its copy through the background queue, which waits for space on a full disk.
- **Fix:** the thread pool that wrote the copy deletes it.
- **Test:** `PartitionLogTest.failedRewriteDeletesItsCopyWhileOtherWritesWait`.
- **Cost:** none.
