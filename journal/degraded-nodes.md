# Degraded nodes

## Problem

A dead region cost 0.5 s. One broker that shared its core with busy loops stalled the two *healthy* regions for
20 s, a region with 400 ms links stalled them for 26 to 55 s, and a flapping or full broker failed its region's
sends. Seven classes wrote the heartbeat flags, and four defined fitness differently. A slow node had to measure
itself, on its starved loop, and to cooperate in the handover.

## Design

`NodeHealth` owns all signals and publishes one `NodeStatus` per node. `RoutingPolicy` is a pure function of them.

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| How do two followers depose a leader? | One asks the other, per group. Both then treat it as disconnected, which reuses the election after a crash. | Ignoring a node in all groups, as a prototype did, needs copyset width 1, and a follower that is alone in it blocks its clients. Pre-votes while still following race with the leader's appends, and its longer log wins. |
| What carries suspicions? | Heartbeats, as state; empty in normal operation | Messages on the live connection queue behind the fault that they report. |
| Mild pauses or a retransmission? | The node reports its timer lateness. Severe faults need nothing from it. | From outside, the first two pauses look like the onset of 1% loss. |
| 5% loss on one node or 1% on all? | Late probes count only after the third link has delivered 250 messages promptly, and the limit rises with that link's own lag. | Lost heartbeats need about 340 samples, or 8 s, to tell the two apart. |
| One slow link? | Leaders move to the third region, once it has confirmed that it reaches the suspect. | The relay takes 70 ms per write instead of 40. |
| One threshold for leaders and clients? | Two. A leader moves in 0.1 s; moving clients can reorder a producer without idempotence. | |

## What went wrong

| Attempt | Result | Change |
| --- | --- | --- |
| Request replacements for active groups | 1.7 s: a group whose leader hangs looks idle | Groups with waiting proposals first, then all |
| A follower agrees only if it follows the same leader | 1.1 s and failed writes at 1,000 ms links, in 7 of 12 seeds: one follower had lost its session | Having lost the leader is agreement. |
| Transfer from a slow disk without its fsync | Sometimes two elections: the leader sent the other follower a later entry | No appends after that TimeoutNow |
| Judge a pause when it is measured | Equal overload caused elections: the peers' levels were still in the socket | Judge it a tick later, and send large increases at once |
| An overdue probe counts as the second region's agreement | 4 elections in 10 minutes of 1% loss | It only asks the third region to check. |
| Wait for 250 reference messages | 1.07 s with a throttled broker: blocked producers silence the reference link too | One probe that takes 450 ms suffices. |
| Rank successors by what they report | 1.25 s at a 467 ms link: the report crossed the slow link, so half of the leaders did too | The leader's own link fault counts. |
| The same limits for controllers | Creating 15,000 partitions made the leader judge itself slow, and the request failed | Ten times the limits |
| Compare round trips only at the same instant | At a return over half-full links, 8 of 9 brokers were degraded in turn, 1,318 of 1,549 leaders moved to the backfilling region, and writes waited 21 s | No new suspicion while the reference was recently slow. Slow links move no clients. |
| Three short stalls are flapping | Warm-up pauses moved clients in at least 4 of 30 runs | They move only leaders. |
| One neighbor judges a broker silent | A broker with 18% loss accused its healthy neighbor: 4.9 s | A second region must be waiting too. |
| Compare loop pauses only with the other regions | In a fivefold burst, all brokers of the busiest region were judged slow, 5,000 leaders moved, and waits rose from 1.1 to 8.8 s | Also compare with the region's other brokers. Tested in simulation only. |
| A full gateway waits for its own entries | 3.6 s, until a snapshot: its leader withholds them | It asks for the leader's results. |

## Regions with fewer than three brokers

Early detection of a silent region needed three fast sessions. Two suffice: a false detection takes four lost
heartbeats, about 0.0004 times in ten minutes of 1% loss. With one broker per region, the second is the
controller's. A 150 ms interruption can silence an idle session for 350 ms, so the timeout now includes the usual gap between messages.

## The baseline round trip

It was the minimum of all time. In simulation seed 12315, two brokers had a baseline of 0 ms for a peer whose clock had
run at a wrong rate. That peer stayed degraded, and so no node that shared a group with it got a permit. A lasting
route change of 40 ms did the same. The baseline is now the minimum of a period: 30 s, or 10 minutes while the link
counts as slow. The price is that leaders return to a link that stays mildly slow.

## Measurements

`harness/fault_matrix.py`, faults of 20 s, one run per case, three clusters at a time on one 32-core machine. That
load alone put the p99 at 60 to 120 ms. 30 cases ran before the last three changes above, and 10 after.

| Fault | Longest wait in the other regions, ms | In the affected region |
| --- | --- | --- |
| 8 to 27% of the needed CPU | 659 to 888; up to 1,139 before | 1,856 to **3,848** |
| Pauses of 146 to 552 ms (before) | 302 to 704 | 439 to 2,757 |
| Disk writes of 24 to 451 ms (before) | 166 to 902 | 225 to 1,067 |
| Full disk | 284, 844 | **3,183, 3,443** |
| 7% loss | 294, but detected only after 12 s | 1,035 |
| 18 to 21% loss (before) | 375 to 533 | 1,302, **4,932, failed sends**; the repetition ended at its time limit, and one on a busy machine waited **7,000** |
| Silent broker | 677 to 828 | 1,865 to 2,841 |
| Slow or flapping region | 396 to 987 | No bound |
| Slow link (before) | 288 to 691 | |
| Cut link | 756 and 818 on `hot` (before); **1,391** on `small` | |

**Wrong guess:** that the full gateway's 3 s were its writes in flight. That wait was real, and has a test, but the longest
wait did not change.

| CPU | Without probes | With |
| --- | --- | --- |
| `small`, cores of all servers | 4.59, 4.63 | 4.72, 4.72, 4.83 |

An idle broker of nine took 21 to 22 ms of CPU per second in release 0.1.0, and 25 to 27 ms with all changes since.
Aligning the periodic timers, so that they share wake-ups, gained at most 0.5 ms. Not tried: probing a neighbor only while another region waits for it.

## Rules in 0.3.0

### Load is no fault

A fault makes a node fall behind its usual throughput, and added load does not. A node reports an overload in its heartbeats if:

- a probe lags by 125 ms on a connection that keeps its throughput, or
- its event loop or disk is late by 16 ms, and it replicates 15% more than before that began.

Both need about 1 MB/s. While a node or one of its peers reports an overload, admission shortens the queues, and these rules apply:

| Judgement | During an overload |
| --- | --- |
| `late_responses`, `slow_link` | The connection must fall below half of its throughput, with a lag of 450 ms that is twice the third region's. |
| `interruptions` | None |
| `slow_process`, `slow_disk` | If added load delays the node itself, its throughput must halve, or a WAL write take 450 ms. |
| A silent session | It ends after 500 ms if another node misses the peer too, and otherwise after 3 s. |

Requests other than Produce get 5 ms per iteration of the event loop, so a burst of them delays clients, but no probe.

### What moves

| Fault | Response |
| --- | --- |
| An impaired leader | It transfers its leaderships. Independently, its two followers agree to ignore it, and elect one of themselves. They stop ignoring it once they have a leader, when one of them fails, or after 0.8 s. |
| A gateway with a slow disk | It answers producers from the leader's result instead of its own write. |
| A degraded gateway | The region's other brokers take its clients, and read and write through the other regions. If more than half of a region's brokers lack CPU time, or any has `slow_link`, their clients stay. |
| One link is cut or slow | The leaderships move to the region that reaches both others, unless it is recovering. Other traffic is relayed around a cut. |
| All brokers of a region are degraded | Its group members are evicted. For `slow_process` that also takes a probe that is 225 ms late. |
