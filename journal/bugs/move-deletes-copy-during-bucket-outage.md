# A move deleted a readable copy while two buckets were unavailable

An independent model tester found it.

**Symptom.** The target had adopted its region's objects, and the bucket then failed. The move deleted the source, which had the history on its disk.

**Cause.** Moves counted a catalog entry as a copy. Only stops and `canBeLost` looked at buckets, through a report that was up to 15 s old: a last check passed 1 s after a bucket had begun to hang.

**Fix.** Each answer to a probe says whether that replica can read its objects, from a check of the bucket that ended within the last second. Stops and moves share `BlockerList.requireReadableObjects`, and `canBeLost` uses the same two conditions, summed by broker. The swap needs all three new voters, or only the target if the source has failed. The deletion needs the target. The field is optional, and the report stands in for an older broker.

**Test.** `BucketGateTest#moveWaitsForEveryRegionsBucket` and `#lastCheckFailsSoonAfterABucketHas`.

**Cost.** While its tiered replicas are probed, a loop reads the owner record once a second instead of every 10 s, and a probe waits up to 0.5 s for that.

**Rejected.** Requiring all three buckets at every step would deadlock: the restart that gives a region new credentials waits for a move without a learner, and for one past its swap. The broker's count of unverified replicas would make each move wait for all others to the same target.
