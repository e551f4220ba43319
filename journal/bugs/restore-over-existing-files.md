# A backup that was unpacked over the data directories was taken for damage

Script: `restore-over-existing-files`.

Found by an independent model tester. Every broker took a new disk id, and no record was readable.

**Cause.** The WAL had grown by files that the backup did not overwrite, and recovery took the jump in positions for lost records.

**Fix.** A boot is recorded in the checkpoint file before its first WAL write. So a node refuses to start, and changes nothing, if a WAL file is of a later boot than its intact checkpoint file. The runbook says to empty the directories first.

**Test.** `WalTest.refusesACheckpointThatWasRestoredBesideTheWalOfALaterBoot`. The script, adapted to follow the refusal's advice, passes with and without its trigger.

**Cost.** A checkpoint file that has lost its end, with the record of the last boot, looks the same. Such a node now waits for the operator instead of rejoining by itself.
