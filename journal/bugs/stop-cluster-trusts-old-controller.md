# `stop-cluster` took an earlier release's answer for a confirmation

Script: `stop-cluster-trusts-old-controller`. An independent model tester found it in [the fix of the backup](backup-after-stop-cluster-fails.md).

- **Showed as:** against a controller of 0.3.0, the command exited with 0 while all brokers ran.
- **Cause:** it read the old list of stopping nodes with its new meaning. An old node's immediate answer counted too.
- **Fix:** both confirmations are explicit fields, which earlier releases omit. Without them the command exits with 1, unless `--dir` lets it watch the processes.
- **Test:** `StatusCommandsTest.clusterStopIsNotConfirmedByAnEarlierRelease`.
- **Cost:** a script that stops a partly upgraded cluster gets exit code 1, although the nodes stop.
