# A move off a dead broker was budgeted with its size at its death

An independent model tester found it.

**Symptom.** A move of 400 MiB to a broker with room for 200 was accepted.

**Cause.** The fix of [tiered-move-fills-disk](tiered-move-fills-disk.md) kept a replica's last answer for ever, and trusted one that had gaps.

**Fix.** A replica's own size counts only if it has just answered and is in sync. Otherwise the largest current answer does, and for a tiered partition at least the earlier size.

**Test.** `MoveDiskSpaceTest#moveOffADeadBrokerCountsWhatWasWrittenSince`.

**Cost.** In a region without a bucket, what a tiered partition gains after its broker's death is still not counted. The cancellation of the move covers that.
