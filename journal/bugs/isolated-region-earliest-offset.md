# A cut-off region reported an old end and an old start

Script `isolated-region-earliest-offset`, found by an independent model tester of public reports.

- **Showed as:** in an isolated region, `kcat -e` ended at offset 500 of 1,000, and ListOffsets returned 0 after DeleteRecords had moved the start to 250.
- **Cause:** a replica's end counted as current without a leader. The earliest offset, and a lookup that finds a record, skipped the leader's confirmation.
- **Fix, end:** at its end, a replica reports a high watermark of -1 from each loss of a leader until it has applied what the next one had committed. Forwarded reads carry that condition. "Has a leader" alone would miss the moment after a heal.
- **Fix, start:** every lookup needs the leader's confirmation. A replica that gets none forwards the lookup, so one with a full disk still answers.
- **Wrong guess:** we first kept the old start, because refusing "would stop every new consumer of an isolated region". Members of groups cannot start there anyway, and no promise needs the others to.
- **Tests:** `PartitionReadTest.isolatedRegionNamesNoDeletedOffset`, `ReplicaTrustTest.replicaWithoutALeaderClaimsNoCurrentEnd`, `FetchTest.aReplicaWithoutALeaderSignalsNoEndOfPartition`.
- **Cost:** the end of a partition is not signalled during an election. Without a leader, as on the only surviving copy, a consumer must name its offset.
- **The original script still exits with 1, and the script is wrong.** Its `kcat -o beginning -e` only prints a diagnostic, and now waits as intended. After 200 s an uncaught `TimeoutExpired` ends the script before its check. With that timeout caught, the unchanged check passes: both lookups get a retriable error.
