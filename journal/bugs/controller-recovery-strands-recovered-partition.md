# `recover-controllers` after a single-copy recovery left partitions leaderless

Script `controller-recovery-strands-recovered-partition`, found by an independent model tester. The fix of `controller-recovery-elects-empty-replicas` caused it.

- **Showed as:** brokers that returned with empty disks after both recoveries never got their votes.
- **Cause:** only the first move after a single-copy recovery may force a vote, and its generation identifies it. The controllers' recovery rounded the counter up to 2^20.
- **Fix:** it adds 2^20 instead, and the first move is recognized modulo that number.
- **Not as suggested:** the voters' generations alone would also admit a move that follows a cancelled one.
- **Test:** `ControllerRecoveryTest.singleCopyRecoveryContinuesWithBrokersThatReturnEmptyAfterwards`.
- **Cost:** none.
