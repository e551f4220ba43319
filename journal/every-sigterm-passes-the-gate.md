# Every SIGTERM passes the gate

**Problem.** A process without a permit obeyed SIGTERM after 3 s. `permit-stops-successor` shows the cost: region b is isolated, broker 1 crashes and gets its permit without the gate, and the signal reaches its successor. Writes stop. The same rule kept grants from expiring (`bugs/k20-abandoned-grant.md`).

**Decision.** From feature level 2, the process's existing `confirm_stop` call also requests a permit and renews its lease. It needs no new message, and a new controller leader continues it. The process drains only when its permit says so: it may wait for hours, and used to give up its leaders and clients at the signal.

| Option | Why not |
| --- | --- |
| Extend the crashed process's permit to its successor | The permit has already been released when the signal arrives. |
| A last check without a permit | Two regions pass it at the same moment. |
| Exit when every reachable node has received SIGTERM | Scripts that stop a whole cluster would keep working, but three independent schedulers could then cause a total outage, and blocked signals accumulate during an outage. |
| A second SIGTERM bypasses the gate | Schedulers repeat signals. |
| SIGINT or SIGHUP as the bypass | Shells and `nohup` make background processes ignore them. |

**What the design had missed.**

- *Stopping a region.* After `helm uninstall`, the second broker would wait for ever for the limit of 17%. Under the region's reservation a process therefore runs only its last check.
- *A pause during the wait.* The old rule for a process without remote sessions was one failed call after a deadline. A process that has waited for long is past every deadline, so one pause could end it. It now needs three consecutive attempts without a remote session.
- *Schedulers restart what exits.* `stop-cluster` therefore ends with status 80, which the systemd unit honours, and creates a file in the supervisor's directory, because a supervisor cannot read the status of an adopted process. The kubelet honours neither, so Kubernetes has its own procedure. The stop is not in the log: it must work without a leader, and a stored flag would need clearing before the next start.
- *Stale metadata.* A controller without a leader omitted a broker that had been added during its absence, and reported success. Each response now names the nodes that its sender has in its image or has a session with, and the controller stops those too, or reports them (`SignalledStopTest.controllerWithStaleMetadataStopsOrReportsANewBroker`).

**Costs.** Without a controller leader, SIGTERM stops no connected node; recoveries use SIGUSR1. A node that has stopped on SIGTERM holds a confirmed permit until it returns or is decommissioned. `local down` of nine nodes took 5.1 and 5.4 s, and 4.7 s on 0.2.1 (a busy machine; not reportable figures).

**Tests.** `SignalledStopTest`, and the planted bug `sigterm-without-permit`. The planted bug `exemption-after-resume` had to move: its old form now made the process wait instead of stop, so it was caught for the wrong reason.
