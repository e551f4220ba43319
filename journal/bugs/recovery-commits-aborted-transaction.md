# A single-copy recovery committed a decision that the cluster had overwritten

Script `recovery-commits-aborted-transaction`, found by an independent model tester who attacked the fix of `recovery-exposes-aborted-records`.

- **Showed as:** a transaction that consumers had passed as aborted became visible.
- **Cause:** the survivor had led the shard, and had a commit in its log that reached no follower. The others aborted that transaction. The recovery commits the survivor's whole log, and kept its pending decisions.
- **Wrong guess:** the first fix took that commit for one with an unknown outcome, which may take effect. But its abort had since been acknowledged.
- **Fix (level 3):** the recovery's command lists the pending decisions that the survivor had applied. Every later one becomes an abort, and a delivery of markers ends if its decision has changed.
- **Not as suggested:** a commit index in the command would need each decision's index in the snapshots.
- **Test:** `TransactionTableTest.recoveryAbortsACommitWhoseEntryTheSurvivorHadNotApplied`.
- **Cost:** a survivor that has restarted does not know that its last second was committed. A commit of that second is then lost in the partitions that had no marker yet.
