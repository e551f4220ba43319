# A node that a restore missed invalidates the restored ones

Script: `restore-misses-node`. The remainder of [an independent model tester's find](restore-added-broker.md). **Open.**

Five of six directories were restored. The two completely restored regions then acknowledged no write; with the sixth restored too, they did.

The missed node remembers boots that the others lack, so each takes a new disk id. Nothing is deleted, and the runbook's reinstatement is tested in `ClusterRestoreTest`.

The nodes cannot decide this alone. The same disks result if five volumes are rolled back by mistake; the missed node then has the only copy of acknowledged records, and carrying on without it would lose them. A fix needs the operator's intent as an input, such as a restore command that gives all restored directories a common new id. That was not built.
