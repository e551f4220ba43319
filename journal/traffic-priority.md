# Live writes, then the backlog, then backfill

All runs are on separate virtual machines with stock Java clients, three 4-core brokers per region, and are single runs
unless a count is given. Current figures are in [docs/priorities.md](earlier-measurements.md#traffic-priorities).

## Problem

Shared extent files had removed the storage cliff, and on unlimited links the survivors' brokers answered within 100 ms on
average throughout a return. `tenth` on links of 280 Mbit/s, of which live traffic takes 44%, collapsed instead:

| Seconds after the heal | What the timeline showed |
| --- | --- |
| 2 | Region a admitted 67 MB/s. The link between b and c, which carries half of that each way, had room for 40. Median wait in b: 1 s. |
| 5 to 7 | The queue made five brokers look degraded. 1,318 of 1,549 leaders moved to a, which overloaded its links. |
| Until the run ended, 45 | Leaders kept moving. Waits of 18 s in b and 21 s in c. |

The window could not help. Each gateway was entitled to 12.6 MB/s and to 2 MiB of queue, which is 300 ms at its share of that
link. The exemptions (no samples for 300 ms after a peer's loss, no reports for 30 s after a snapshot) only kept the survivors
from being throttled; nothing made the backlog yield.

## Telling a backlog from live traffic

| Option | Verdict |
| --- | --- |
| The age of a batch's timestamps | Not built. Mirrors and stream processors keep old timestamps, and clocks differ. |
| Whatever exceeds a gateway's recent rate | Not built. A burst or moved producers would wait for seconds to save another region 20 ms. |
| A snapshot was installed | Not built. A moved replica installs one too. |
| **The gateway had no peer for 1 s, or started with its region** | Chosen |

## Steps

| Change | Gain |
| --- | --- |
| A rate for the backlog, steered by the rise of the other regions' 80th percentile | `tenth` at 260 Mbit/s: the collapse is gone. Per-second p99 in b of 77 to 176 ms against 91 steady, except one second in which the generator lagged by 0.7 s; in c one second had 569 ms, unexplained. That build also no longer moved leaders under congestion, but no node was suspected. The backlog got only 21 of 34 MB/s, and took 54 s. |
| Batches are spread over time (`BacklogShaper`) | Simulated at 10 MB/s with a limit of 24 ms, requests of 500 KB alone cost 31 to 45 ms. With the shaper and 16 ms, the p99 rises by 20 to 38 ms and the backlog gets 90% of the spare capacity. On machines, together with the next row: 27 MB/s and 39 s, but the worst p99 rose to 430 ms, at a median of 66. The spikes would fit retransmissions on the full link; we did not trace them. |
| The machines' own overhead, up to 15 ms, counts as noise | The survivors' mean latency was only 0 to 5 ms up while the backlog was held back, so we took noise to be steering it. It did not help `dense-return`, which drained after 38 s unpaced, 47 s with the first row, and 51 and 57 s with all. In those two runs the restarted brokers were judged degraded while they drained. |
| The queue target of live traffic is 4 MiB instead of 2 | Before: in a burst of five times `dense-return`'s rate, event loops added 100 ms, at which 2 MiB allow 21 MB/s. Region a offered 22, and its busiest producers waited 4.5 s; b and c waited 0.57 s. After: a waited at most 1.07 s for 6 s, and b and c 0.8 s. Then its brokers were judged slow, all their leaders moved, and it waited 8.8 s. The longer queue may have contributed to that verdict. A second run was void: the generator lagged by 4.8 s. |
| Leaderships return evenly spaced, from 8 a second | Before: 100 at one instant to a restarted JVM gave a p99 of 325 ms, against 67 steady. Simulated: 13% of 100 ms of writes delayed, now under 7%. After, on machines: at most 121 ms while the first 1,200 returned. |
| A delay counts if both other regions report it, and if it stands for 250 ms | Replaces both exemptions. Simulated only: beside a peer with 300 ms of delay, the others exceed 300 MB/s. |
| Storage pressure p counts as a delay of 100 ms x p / (1 - p) | Simulated only: producers settle within 20% of disks of 30 to 120 MB/s, and p stays under 1. |
| The minimum rate keeps at most 4 MiB in flight | After a cold start on capped links, 12.6 MB/s had built a queue of 2.6 s, and leaders moved. Simulated only: under 400 ms on links of 10 MB/s. |

A window cannot pace a backlog: it admits at least one request per round trip, and 540 KB per 35 ms is already 15 MB/s.

## Tuning the pacer

Simulated with 40 ms round trips and half-full links; the worst per-second p99 of live writes. Every variant used 80 to 100%
of the spare capacity once it had reached it.

| Limit | Growth per 50 ms | Rise that halves the rate | Link of 10 MB/s | 30 | 90 |
| --- | --- | --- | --- | --- | --- |
| 24 ms, requests twice as large | 5% | 150 ms | 93 | 88 | 113 |
| 24 ms | 3.5% | 100 ms | 103 | 90 | 83 |
| 24 ms | 3.5% | 200 ms | 120 | 101 | 106 |
| 24 ms, larger decreases | 3.5% | 300 ms | 112 | 99 | 114 |
| **16 ms** | 3.5% | 150 ms | 82 | 88 | 86 |

## Wrong guesses and traps

- Client machines at 80 to 94% CPU showed waits of 3 to 5 s that the brokers' own latency did not. Read the send lag first.
- A test failed with leaderless groups once transfers were spread out. We suspected a candidate's crash and changed the
  election; the groups were only in the middle of ordinary transfers. Reverted.
- Ninety brokers with default JVM options saturated a 32-core machine, and the run did not finish in 330 s. On 93
  machines of one core, which were 80 to 100% busy without load, the topics could not be created. So `shared-link` is unmeasured,
  and one backfill budget per link was not built.

## A backlog on noisy machines

In the sixth full-size run, 29 of the 30 returned gateways ended their backlog while their producers were elsewhere. The other one then got its live rate of 6 MB/s,
admitted 0.7 MB/s for 20 s and 0.05 to 0.3 MB/s for 80 s, and its producers waited for minutes. Its writes took 110 ms and its links were not full. Both causes are inferred from its metrics, and each has a test that fails without its fix.

| Cause | Change |
| --- | --- |
| The pacer ignored the median of the rise at its minimum rate. The other regions' latency had a median of 100 ms and a p99 of 300 to 550, and the rate falls faster than it grows, so the upper half kept it at the minimum. | It ignores the 90th percentile. Later periods lower that estimate. |
| Once requests waited for longer than their timeout, closed connections stayed in the window's queue. With client loops, each held the tokens for a round trip to its loop, so the rate fell below its minimum, and more clients timed out. | A closed connection's turn is skipped. |

Not built: a baseline from the reporting gateways' own history. The outage has changed their load, so that history is not the baseline.
