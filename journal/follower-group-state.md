# K22: commits exhausted the heap of a follower

Script: `follower-group-state`. An independent model tester of recovery and upgrade found it.

A broker with a small heap died in a loop, while the leaders accepted 124 MiB of offsets.

**Cause.** Only the leader checked the quota, against its own heap and shards.

**Fix.** Each broker polls the brokers with which it shares a shard for their limit and their other shards' bytes (`ReplicaQuotas`). A leader adds the shared shards from its own state, so a follower that lags or is down still counts, and refuses growth beyond any replica's limit.

**Alternatives and limits.** Using the follower's reported total kept refusing commits for a second after a deletion, which `StateLimitsTest` caught.

**Test.** `GroupRequestLimitsTest.offsetsStopGrowingAtTheLimitOfAFollower`. The script exits with 0. With `--control` it exits with 0.

**Cost.** One small request per second and peer. A broker of an earlier release, or one that has been down since this one started, is not counted.
