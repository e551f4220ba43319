# A full follower served one fetch of a compacted topic per 2 s

Script `full-follower-stalls-compacted-reads`, found by an independent model tester.

- **Showed as:** a consumer read 14,520 of 30,000 records in 30 s, against all in 0.2 s before the disk was full.
- **Cause:** a follower that receives no batches cannot renew its read lease. Each read waited for that timeout before it was forwarded.
- **Fix:** a full follower still tries to renew, but no read or transfer waits for it.
- **Test:** `ReplicaTrustTest.fullFollowerForwardsAReadWithoutWaitingForALease`.
- **Cost:** its first read after a pause is forwarded even if the renewal succeeds.
