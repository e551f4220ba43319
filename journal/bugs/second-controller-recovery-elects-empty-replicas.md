# A second `recover-controllers` disabled the merge of placements

Script `second-controller-recovery-elects-empty-replicas`, found by an independent model tester who attacked the fix of `controller-recovery-elects-empty-replicas`.

- **Showed as:** the same loss, after two recoveries in a row.
- **Cause:** the image had one recovery source. The second recovery replaced it by a version of a later epoch, so every copy from before the first counted as older.
- **Fix (level 3):** one source per epoch. A placement counts as changed from the first recovery that missed the copy.
- **Test:** `ControllerRecoveryTest.returningBrokersRestoreTheMovesThatTheRecoveryMissed`, with two recoveries.
- **Cost:** none.
