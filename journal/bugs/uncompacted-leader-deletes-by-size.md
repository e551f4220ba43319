# A leader that had missed a compaction deleted live keys by its size

Id: `uncompacted-leader-deletes-by-size`. Found by a model code review, and shown on the simulated cluster and on real processes.

- **Showed as:** a region was down while the others compacted 5 MB to 1 KB. The topic then got `cleanup.policy=delete` and `retention.bytes=1000000`. When that region led the partition again, all regions lost a key. In the simulation, an outage alone did the same to a `compact,delete` topic whose settings never changed.
- **Cause:** the leader measured only its own log. A returning replica holds its old values and the backfilled new ones, and can lead before it compacts; after a change of the policy it never compacts.
- **Fix:** the leader asks the other voters for their own offsets, and proposes the lowest. A log that is incomplete up to the leader's end does not count, or a full or rebuilding follower would stop retention everywhere. One answer is required, so a leader that was cut off during the calls decides nothing. The settings are confirmed afterwards, as before.
- **Rejected:** a majority of sizes, since two full followers would outvote the compacted leader. Waiting for the leader's own pass, which never comes after a change of the policy. Waiting for all voters, which fills the disks in a region's outage.
- **Tests:** `ExpirationTest.leaderThatMissedCompactionUnderAnEarlierPolicyDeletesNoKeyBySize` and `leaderThatReturnsWithSupersededValuesDeletesNoKeyBySize` fail without the fix. `failedFollowerDoesNotStopRetentionBySize` covers availability.
- **Cost:** two calls per sweep for a partition whose leader is over the limit, and a ReadIndex by a follower that is behind. A replica that missed a compaction can stay above the limit.
- **Limit:** if no compacted copy answers, the uncompacted size counts. It then exceeds the limit in every complete log that is available.
