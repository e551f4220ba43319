# An isolated Connect worker kept its tasks

Script: `isolated-connect-worker-keeps-task`. A model tester of operations found it: a file source ran in two regions for a whole outage, and stored every line twice.

**Cause.** `WorkerCoordinator.poll` of 4.4 revokes an assignment on its own only if the coordinator stays unknown for `heartbeat.interval.ms`. The isolated gateway failed each heartbeat, but FindCoordinator named it again at once, which also restarts the worker's session timer. `UNKNOWN_MEMBER_ID` would not help: a cooperative worker keeps its tasks while it joins.

**Fix.** A broker that hears no other region, or has no lease, answers FindCoordinator of Java clients with `COORDINATOR_NOT_AVAILABLE`, unless it can redirect them. Connect workers are no longer evicted before their session timeout. From the last accepted heartbeat, with default settings:

| Time | Event |
| --- | --- |
| 3 s | The next heartbeat is held. |
| 5.5 s at most | It fails. |
| 8.5 s at most | The worker stops its tasks. |
| 10 s | Its session expires, and the tasks can be reassigned. |

**Alternatives**, all by reading.

- The lease alone expires up to 8 s after that heartbeat, so the worker would stop at 11 s or later. It also exists only from feature level 2.
- Withholding the coordinator from every client ends KafkaJS consumers: `KafkaJSGroupCoordinatorNotFound` is not retriable.
- Evicting after 1.5 s always precedes the worker's own 3 s. In a degraded region the evicted worker would never stop.

**Test.** `EvictionTest.isolatedRegionNamesNoCoordinatorToJavaClients`, `streamsOrConnectMemberKeepsItsTasksUntilItsSessionTimeout`.

**Cost and limits.** With `scheduled.rebalance.max.delay.ms=0`, takeover takes the session timeout and a rebalance instead of 4.1 s. A task that is slow to stop can overlap with its successor. A worker that is cut off inside `ensureActiveGroup` never reaches the revocation, with any server.
