# Commits that were out of order overflowed the queue

Script: `unordered-commits-fail`. An independent model tester of the fixes found it.

With one pair in ten reversed, 228 of 12,000 asynchronous commits failed without a fault. No release had it.

**Cause.** The first fix of [resent-commit-lowers-offset](resent-commit-lowers-offset.md) started a new batch at each lower offset, and batches are sent one at a time.

**Fix.** The commits of one connection merge in any order again. Only a possible resend that lowers an offset of the batch is refused, without being queued.

**Test.** `CommitOrderTest.commitsThatAreOutOfOrderBuildNoBacklog`. The script exits with 0 ("every commit succeeded in time"). With `--control` it exits with 0.

**Cost.** None.
