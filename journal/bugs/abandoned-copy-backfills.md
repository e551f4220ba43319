# An abandoned copy was a source of backfill

Script `abandoned-copy-backfills`, found by an independent model tester of safety leads.

- **Showed as:** after a single-copy recovery, a region returned with its old disks, and hundreds of its records replaced acknowledged ones at the same offsets.
- **Cause:** sources were named by node id, and the old copy takes itself for a member until its metadata arrives.
- **Fix:** each request names the highest generation that the metadata or the group's configuration has on that node, and a lower replica answers that it holds nothing. That covers backfill, consumers' reads inside a gap, and forwarded reads and lookups. A minimum, unlike an equal identity, does not refuse a successor that the requester has not heard of.
- **Same kind:** `Storage.checkpoint` did not wait for the deletion of a log, so the marker of a purge could be durable first. After a crash, the new replica would have kept the abandoned records.
- **Tests:** `ReplicaTrustTest.abandonedCopyIsNoSourceOfBackfillOrGapReads` and `replacedCopiesAnswerNoForwardedRead`; `PartitionLogTest.checkpointCompletesOnlyAfterTheDeletionOfALog`.
- **Cost:** one optional field in two requests. Both brokers must run 0.2.1.
- **Remains:** until it [reaches the survivor](abandoned-copies-elect-leader.md) or a controller, the old copy serves its own broker's consumers.
