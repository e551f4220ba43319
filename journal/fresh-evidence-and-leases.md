# Fresh evidence for every stop, and leases for requests

## Problem

`STOPPING` recorded that a check had once passed, and everything treated it as permission for ever. With region b
dead, a repeated `permit acquire` said "Stop node 1 now". A request also outlived its requester: after a power loss it
drained the next process and blocked all other permits and moves. Release 0.1.0 blamed that report on the checker.

## Who acted on an old check

| Actor | Now |
| --- | --- |
| `confirm`, and so the webhook and the operator | Probes at every call |
| The CLI, which took a returned `STOPPING` as its answer | Always confirms. A repeated request shows `GRANTED`, so that the CLI of 0.1.0 confirms too. |
| The process, on SIGTERM under `STOPPING` or `WITHDRAWING` | Asks the leader, and serves until the gate passes |
| The supervisor, which killed and wiped a waiting process after 30 s, also after its own restart | Keeps a confirmation only in memory, for one stop timeout |
| The exemption, decided from reports up to a second old | The probe's answers list their sessions, and any session ends it |
| A resumed process with a drain timeout of 0, which never asked | Counts unanswered requests, not time: a pause can use up a deadline |

systemd and the kubelet still kill a waiting process after their own timeout.

A resumed process without a controller missed its absence if all its sessions were under 5 s old. Treating every end of
a young session as an absence closes that, but the nodes of a young cluster that is shut down would then wait for each
other. So a session also proves presence once the node has read the leader's version during it. That costs at most one
read a second while sessions are new, with a request that 0.1.0 already answers.

## Leases

These were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| End a request when a new process registers | Misses a requester that dies alone |
| Lease `WAITING` and `DRAINING` | If the gate opens within the lease, the grant stays for ever. A killed CLI on a local cluster reached exactly that grant. |
| Lease `GRANTED` too | A scheduler that has read the grant may send SIGTERM later, which would then be unchecked |
| Lease until the requester has read the grant, and require a poll for each process | Chosen. The node still acknowledges the withdrawal. |

Leases are in the leader's memory, so polls write nothing. A new leader must assume that earlier grants were read: a
requester that dies just before a grant, followed by a failover within 30 s, still needs `permit withdraw`. Deleting an
expired permit would have made old supervisors ask again, but would reuse its id. A supervisor of 0.1.0 therefore
cancels a task whose request has expired.

## What the checks found

- Seed 607 of 2,000, on `659cc1c`, failed `DURABLE_IN_TWO_REGIONS`. The first guess was storage or Raft. In fact a move
  had made a broker a voter 80 ms before its permitted stop with a wipe, and the permit was released because the
  placement still named the source. Counting the target in the release check alone fixes the seed. The swap now also
  waits for the target's permit.
- "Dead after 3 s" could mean 2 s, because a session outlasts its last report. It now means at least 3 s. The planted
  `exemption-after-resume` was afterwards caught by 2 of 600 seeds; in 0.1.0 it was 2 of 120.
- `permits_in_two_regions` ended a stop at the exit. It now ends it when the broker answers again.

| Short promise check, on a shared 32-core machine | Acknowledged | Violations |
| --- | --- | --- |
| 0.1.0, plain, seed 1 | 369,411 | `not_in_sync_after_faults` in each region |
| With leases, plain, seed 1, three runs | 103,064; 103,786; 140,953 | None |
| With leases, supervised, seed 2 | 103,774 | None |
