# All leaders stayed in the survivor's region

Seen by an independent model tester: 58 of 58, 40 s after a single-copy recovery.

- **Cause:** the recovery made the survivor each partition's preferred leader, for good, also against `controller.leader_region`. It needs no preference to win the first election, because only it knows the new voters.
- **Fix:** the preferred region is kept.
- **Test:** `SingleCopyRecoveryTest.leadersReturnToTheirRegionsAfterTheRecovery`.
- **Cost:** none. Partitions that an earlier release has recovered keep their preference until a reassignment.
