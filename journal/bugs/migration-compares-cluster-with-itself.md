# The migration commands missed one cluster on both sides, and a higher transaction timeout

Two leads of an independent model tester, from reading.

- **Showed as:** `migration verify` passes when both addresses reach one cluster, as after an early change of DNS. `migration check` passes a `transaction.max.timeout.ms` above Stretchlog's hour, with which InitProducerId later fails.
- **Cause:** neither was compared.
- **Fix:** each is a blocker.
- **Tests:** `MigrationTest.verificationRefusesOneClusterOnBothSides` and `checkListsWhatWouldDiffer`.
- **Cost:** two Stretchlog clusters with one cluster id cannot be compared.
