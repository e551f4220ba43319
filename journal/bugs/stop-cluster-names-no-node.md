# A supervisor stopped its controller before `stop-cluster` had its answer

Script: `stop-cluster-names-no-node`. Found by an independent model tester.

- **Showed as:** with a frozen node, the command failed with a closed connection, and named no node.
- **Cause:** the first broker that stops tells its supervisor, which signals all its nodes, the answering controller included.
- **Fix:** a controller defers its own stop until it has answered, for at most the request's 20 s. Unlike the suggested delay in the supervisor, that also holds under an older supervisor or another scheduler.
- **Test:** `SignalledStopTest.signalledControllerFirstAnswersTheClusterStop`.
