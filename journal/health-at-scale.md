# The cost of health reports with 90 brokers

## The collapse

In the sixth [full-size run](full-size-runs.md) (`2589f25c`), the cluster stopped working 115 s into the rolling restart. It had not recovered over five minutes later,
three of them without new messages. 49 million sends failed. No smaller cluster, and no simulation, had shown this.

| Seconds of the run | 0 | 240 | 265 | 280 | 320 | 600 |
| --- | --- | --- | --- | --- | --- | --- |
| Stored messages/s, in thousands | 399 | 405 | 356 | 121 | 8 | 26 |
| Sessions per broker | 39 | 50 | 53 | 76 | 80 | 78 |
| Cores of the median core loop | 0.40 | 0.45 | 0.49 | 0.69 | 0.93 | 0.92 |
| Cores of its heartbeat thread | 0.02 | 0.09 | 0.12 | 0.18 | 0.16 | 0.17 |
| Mean round trip of a probe, ms | 42 | 58 | 75 | 237 | 210 | 200 |

The core loops were full while the client and replica loops were nearly idle, so the cluster was busy with itself. There is no profile of that state; the following is from the logs and from reading.

1. A restart makes all 29 neighbors substitutes, each with new sessions to the other regions. When those became idle and closed, the closes counted as flapping, which gave healthy brokers a verdict.
2. Each change of a suspicion was sent to every peer at once. Each receiver then judged all its peers again, reading all their suspicions. That is cubic in the number of brokers.
3. Every accused broker was probed 20 times a second by every remote broker with a session.
4. That work delayed the probes, which caused more suspicions.
5. Each verdict moved clients to substitutes, which opened more sessions. With most brokers of a region suspected, all its clients were sent to the few others.

## The change

**Invariant:** a node's work for health is bounded per second, whatever its peers report, and verdicts that load can cause add at most a quarter to a healthy broker's clients.

Each row was measured by `LargeClusterHealthTest`, per node and second, without and with all changes.

| Change | Without | With | Cost |
| --- | --- | --- | --- |
| Reports are judged at once only until 256 peers have been judged in a tick | 279 updates | under 70 | With 90 brokers, a verdict can take one tick more: 50 ms, or 250 on an idle node |
| 250 extra heartbeats a second, with a burst of 750; a declared flag is exempt | 1,801 reports | under 700 | Beyond that, a change waits for the regular heartbeat: 100 or 500 ms |
| Six idle accused peers are probed per tick, in turn | 399 probes | under 200 | Slower confirmation if more are accused |
| Clients leave `max(2, healthy / 4)` suspected brokers | | | If a third of a region's brokers lose packets, half of them keep their clients |
| An idle session's end is no disconnection | | | |

A cluster of nine brokers rarely reaches any of these limits.

The seventh run had the first four changes. The heartbeat thread stayed at 0.04 cores and the core loop at 0.41 with the same 50 sessions, and nothing collapsed.
That is one run against one, on different machines, and the changes were not run separately.

## Options not built

| Option | Reason |
| --- | --- |
| A quorum of each region's observers for a verdict | Observers with little traffic rarely see packet loss, so they would veto true verdicts. |
| Only a few substitutes per stopped broker | It would save most of the new sessions. But brokers of 0.2.1 would choose other gateways, and each substitute's load would rise by more. It is the next step if restarts remain expensive. |
| Longer timeouts | They move the threshold, and leave the cubic cost. |

**Wrong guess:** the first test paused random nodes and expected thousands of reports a second. It saw 258, because a paused node publishes nothing. Reports that change at every tick needed a test of their own.
