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

## Rules in 0.3.0

### Permits

A permit lets one process of a broker or controller stop.

| State | Meaning | Ends when |
| --- | --- | --- |
| `WAITING` | Recorded in the log | The gate passes |
| `DRAINING` | The node hands over its leaders and clients | It has done so, or its disk is full, and the gate passes again. Back to `WAITING` after 5 s of being blocked. |
| `GRANTED` | The node may stop after one more check | The scheduler confirms it, or the process does on SIGTERM |
| `STOPPING` | A last check passed | A new process registers, or an operator revokes it |
| `RECOVERING` | The new process catches up, on a new disk if necessary | It is in sync in all its groups and has taken its clients: `RELEASED` |
| `WITHDRAWING` | Withdrawn after the grant | The process confirms that it will not stop: `WITHDRAWN`. Or it is dead. |

A request is leased: it is withdrawn, with `isExpired`, when neither the operator nor the scheduler of its region has polled it for 30 s. After a restart of the node or a change of the controller leader, it drains nothing before the next poll. A grant expires likewise; one of a rolling restart queues again instead. The CLI, the supervisor and the Kubernetes operator repeat an expired request. A confirmed permit never expires, nor does one that replaces it, because its requester may still send SIGKILL.

From `DRAINING` until the permit ends, the node counts as down, also in `status`. Every confirmation runs the gate again, and so does every SIGTERM. The gate passes when all of these hold:

1. No node of another region counts as down, and each other region has a reachable broker.
2. Each group on the node has a leader whose term a majority confirmed after the request.
3. Each group's voters in the two other regions answered the same probe, and hold everything committed before it, without a gap. A moving group is checked in both voter sets.
4. Those voters have a session with each other, and none has a full disk, unless the node's own is full too.
5. While the two other regions reach each other through a relay, another node of this region stays up.
6. Until a last check has passed: no node that shares a group with it is degraded, unless it is degraded or dead itself, or that node's own permit waits for this one.
7. To start draining: at most `controller.max_stopped_percent` (17) of the region's brokers, and at least one, hold permits, and another broker can serve its clients. With 17%, the others carry a fifth more clients.

A node has one open permit. A new request replaces an active one that the node may never end; the old permit becomes `WITHDRAWN`, the node stays counted as down, and the new permit needs its own last check.

| The node | Its permit | The request |
| --- | --- | --- |
| Is dead or hung, or its disk is full | `RECOVERING` or `WITHDRAWING` | Any |
| Is dead or hung, or its disk is full | Active, and keeps the disk | Wipes the disk |
| Runs | `RECOVERING`, and kept the disk | Wipes the disk |

The permit of a decommissioned broker that is down ends once it has been confirmed, or 30 s after its requester has last polled it.

Regions alternate in batches. A region executes all the requests that it had when its first permit started to drain. A later request waits for the older ones of other regions.

A dead or hung node that keeps its disk is granted at once, and confirmed with `isExempt`. It is dead when no node has had a session with it for 3 s while another node of its region is reporting. A stop that wipes the disk always passes the gate. A process that is already starting does not count as the restart, because it may have older settings: the request waits for it and passes the gate again, or kills it if it does not reach the controllers within 60 s.

The exemption ends when the process resumes: its next confirmation must pass the gate. A supervisor therefore ends an exempt process with SIGKILL at once, the Kubernetes operator shortens its grace period to 1 s, and other schedulers should do likewise. Of two revived nodes in different regions, the one with the older permit stops first.

On SIGTERM or SIGINT, a node asks the controller leader whether it may stop, and logs what blocks it:

| The process | It stops |
| --- | --- |
| Has no permit | It requests one with the reason `SIGTERM`, and keeps its leaders and clients until that drains it. |
| Has a permit | When its own last check passes. It keeps serving until then, also while no leader answers. |
| Belongs to a region reserved by `permit check-region --reserve` | When its own last check passes, without a permit of its own and without condition 7 |
| Has no session with another region, and no active permit | After 3 s, because it is part of no quorum |
| Has never registered, or the cluster has never had a topic | After the drain |

A supervisor and the Kubernetes operator send SIGKILL only after another confirmation, and the systemd unit never does. SIGUSR1 and `stop-cluster` bypass the gate.

Until an upgrade to feature level 2 is finalized, a process without a permit stops after its drain. A grant that its requester has read then never expires, and the withdrawn permit of a dead node needs `permit revoke`, unless it is a supervisor's restart.

A rolling restart is one permit per node, ordered by region, which each region's supervisor executes. It starts only when none of its nodes has another permit, waits while the gate does, and continues by itself.
