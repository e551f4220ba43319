# What a returning region costs the others

## Problem

During a backfill on capped links, a second region's return made the survivors wait 2.1 to 6.0 s. We blamed
its producers' backlog for filling the links.

## What a timeline showed

`catch-up` with a 1 GB backlog: c returns, b is cut off 10 s later and returns after another 10 s. The links
into a were not full while a waited. Its own Produce window was: 2 MiB at a latency of 200 ms admit 10 MB/s,
and its producers offered 23. Snapshot installs and the return of leaderships cost at most 0.2 s.

Longest wait in region a, one run each, on seven cores of a busy machine:

| Build | At c's return | At b's cut | At b's return |
| --- | --- | --- | --- |
| A window of 2 to 8 MiB | 0.20 s | 2.5 s | 9.4 s |
| The window [follows the queueing delay](produce-admission.md) that peers share | 0.66 s | 1.2 s | 0.66 s |
| Writes that overlap a failover are no samples; backfill restarts at a cut; a session's first 5 s carry no delay | 0.36 s | 0.96 s | 2.0 s |
| Instead of the last: a node reports no delay for 2 s after installing a snapshot | 0.49 s | 0.98 s | 0.42 s |

- **An election is not a queue.** Its 600 ms shrank the window just when the held writes had to drain.
- **Nor is a catch-up.** The returning gateway's delay throttled both healthy regions.
- **Wrong guess:** to ignore new sessions. That is symmetric, so the returning region did not hear of the
  queue that it caused on the link between the other two.
- **2 s were too short** after an outage of 215 s. On saturated cores, c's backlog of 240 MB took 15 s, c
  fell behind and needed a second round of snapshots, and its delay held a and b at 13.5 MB/s: they waited
  4.8 s. The period is now 30 s. During it, the other regions have priority on an overloaded link.

Any other gateway that is short of CPU can still reduce its peers to the minimum rate.

With one broker per region, a cut is detected after 500 ms, not 250, which leaves little of the 1 s.

[Traffic priority](traffic-priority.md) replaced the exemptions.
