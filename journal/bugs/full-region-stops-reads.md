# A broker without a free byte reported its old end

Script `full-region-stops-reads`, found by an independent model tester.

- **Showed as:** 45 s after 200 records were acknowledged, a region whose only broker had no free byte answered with a high watermark of 100, and `kcat -e` ended there.
- **Cause:** the leader sends a full follower only snapshots, which it refuses until it has synced its batches. It kept its leader, so its end counted as current. With some free space, that lasted until each snapshot.
- **Fix:** a full follower's end is never current. It forwards reads from there on, refuses them to other brokers, and wakes the readers that wait there. A local read that reaches that end reports none.
- **Rejected:** forwarding only after a refused snapshot, which leaves seconds with a false end; forwarding all reads, which sends stored history across regions.
- **Test:** `ReplicaTrustTest.fullFollowerThatTakesNoSnapshotForwardsReadsAtItsEnd`. The script passes with and without its trigger.
- **Cost:** each consumer of a full broker polls another region for each partition, also while it is idle.
