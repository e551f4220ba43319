# An empty controller advised SIGTERM instead of `stop-cluster`

Script: `empty-controller-refuses-stop-cluster`. Found by an independent model tester of the operator's tools.

- **Showed as:** with two controllers on empty disks, `stop-cluster` at one of them reported feature level 0 and advised SIGTERM, after which nodes keep serving without a controller leader.
- **Cause:** an empty image has level 0.
- **Fix:** such a controller says that it has no metadata, and names `--via` and SIGUSR1. It cannot stop the cluster itself, because it knows no node and so could not report one that it has missed.
- **Test:** `SignalledStopTest.controllerWithoutMetadataRefersTheClusterStopToAnother`.
