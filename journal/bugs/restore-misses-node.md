# A node that a restore missed invalidates the restored ones

Script: `restore-misses-node`. The remainder of [an independent model tester's find](restore-added-broker.md). **Open.**

Five of six directories were restored. The two completely restored regions then acknowledged no write; with the sixth restored too, they did.

The missed node remembers boots that the others lack, so each takes a new disk id. Nothing is deleted, and the runbook's reinstatement is tested in `ClusterRestoreTest`.

The nodes cannot decide this alone. The same disks result if five volumes are rolled back by mistake; the missed node then has the only copy of acknowledged records, and carrying on without it would lose them. A fix needs the operator's intent as an input, such as a restore command that gives all restored directories a common new id. That was not built.

The [controller addresses in the hello](restore-drill-joins-original.md) do not help: all six nodes have one configuration. Also considered, and not built: taking copied directories in all three regions as that intent. A directory stops counting as a copy once it has caught up, so a missed node that starts later would still win. And the copied replicas [wait for every voter](moved-directory-blocks-partitions.md), so the missed broker's partitions would stay leaderless until it is emptied, unless they dropped the only copy of acknowledged records by themselves.
