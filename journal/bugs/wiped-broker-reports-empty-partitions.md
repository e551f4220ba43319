# A wiped broker reported empty partitions

Script `wiped-broker-reports-empty-partitions`, found by an independent model tester of public reports.

- **Showed as:** for about 0.5 s, a broker that rebuilt its disk answered Fetch with a high watermark of 0, and `kcat -e` ended without the records.
- **Cause:** an empty replica stopped forwarding when it became a learner, before its first snapshot.
- **Fix:** a joining replica forwards until it has applied what its leader had committed (`PartitionReplica.isTrusted`).
- **Test:** `ReplicaTrustTest.emptyLearnerReportsNoEndBeforeItHasCaughtUp`.
- **Cost:** reads are forwarded for that time.
