# `stop-cluster` exited with 0 while the nodes still wrote

Script: `backup-after-stop-cluster-fails`. Found by an independent model tester.

- **Showed as:** a backup that was copied right after the command could not be restored: later copies remembered WAL positions that earlier ones lacked.
- **Cause:** a node counted as stopped when it had accepted the request, and then drained for seconds.
- **Fix:** the controller sends each node a second request, which that answers after closing its storage, and then waits for the end of its session. A node without both within 20 s is named. The command then waits for that controller's admin API to close, and with `--dir` for every process.
- **Rejected:** the suggested poll of each peer port from the command. An operator's machine need not reach other regions' peer ports. The end of a session alone can be a pause or a cut, and a stopping node ended its sessions before its last checkpoint; it now keeps them while a controller waits.
- **Limits:** a confirmation is lost if its relay exits first; the node is then named although it has ended.
- **Tests:** `SignalledStopTest.onlyTheOperatorStopsTheClusterAndNeedsNoLeader` and `nodeThatPausesAfterAcceptingTheClusterStopIsReported`; `LocalClusterCommandsTest` now allows no wait after the command.
- **Cost:** the command takes as long as two drains, and each node exits 0.5 s later.
