# A cut-off region reported an old end and an old start

Script `isolated-region-earliest-offset`, found by an independent model tester of public reports. **The end is fixed. The start is not, so the script still fails.**

- **Showed as:** in an isolated region, `kcat -e` ended at offset 500 of 1,000, and ListOffsets returned 0 after DeleteRecords had moved the start to 250.
- **Cause:** a replica's end counted as current without a leader. The earliest offset, and a lookup that finds a record, skip the leader's confirmation.
- **Fix, end:** at its end, a replica reports a high watermark of -1 from each loss of a leader until it has applied what the next one had committed. Forwarded reads carry that condition. "Has a leader" alone would miss the moment after a heal.
- **Start:** an isolated replica cannot distinguish a run with that DeleteRecords from one without it, so it can only answer from its own state or refuse. Refusing would stop every new consumer of an isolated region from reading anything. The old start skips no record, and the same replica serves the records from it. It stays, and `docs/clients.md` says so.
- **Tests:** `ReplicaTrustTest.replicaWithoutALeaderClaimsNoCurrentEnd`, `FetchTest.aReplicaWithoutALeaderSignalsNoEndOfPartition`.
- **Cost:** the end of a partition is not signalled during an election.
