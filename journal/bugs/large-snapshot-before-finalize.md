# K22: a snapshot above 63 MiB blocked its replica, its permit and the upgrade

Script: `large-snapshot-before-finalize`.

Found by an independent model tester of recovery and upgrade. The replica waited for `upgrade finalize`, which waited for the replica's permit.

**Cause.** Chunks were tied to the cluster's feature level, although only the receiver must understand them, and they change nothing on disk.

**Fix.** A snapshot that fits in no message is sent in chunks to any peer whose hello has level 1.

**Test.** `SnapshotTransferTest.snapshotAboveTheMessageLimitReachesAnUpgradedNodeAndSurvivesARestart`. It replaces a test that expected the wait; a second case keeps that expectation for a receiver on 0.1.0. The script passes with and without its trigger.

**Cost.** None. The leader must run 0.2.1.
