# Live writes, the backlog and backfill, without feedback between them

## Problem

At full size a returned region's writes waited 21 s, and its backfill took 88 s, while links and disks were far from full. Four controllers reacted to each other's delay: the Produce window, the backlog's pacer, its shaper and backfill's window.

The limits: a write waits one round trip. A backlog takes its size divided by the spare capacity, which is 8 s after a cut of 8 s with capacity for twice the load. Backfill takes its size divided by the links' spare capacity.

## Design

One scheduler with one budget was proposed, and **was not built**. The classes do not share one resource: a backlog fills the link between the two *other* regions, and backfill the links into its own. What they share is the hosts.
So each resource now has one controller, and no class reacts to a delay that a controller has made.

| Resource | Controller | Removed |
| --- | --- | --- |
| Hosts, and links that a write waits for | The gateway's window, for live writes and the backlog alike | Overload mode for a backlog, which took the shaper's queue for congestion |
| The link that carries the backlog's third copy | The pacer. Peers report the part of their latency that busy hosts do not explain. | The cap of twice the used rate, which a late loop never reached |
| The links into the returned region | Backfill's window | Yielding to the peers' latency |

A survivor tells hosts from links by its heartbeats, which have their own threads. It tolerates five times the mean host delay above 15 ms, and nothing once its own writes stand in a queue.

## Steps

Simulated with `BacklogPriorityTest` unless marked. Its bound for the survivors' p99 is 90 ms, at round trips of 40.

| Variant | Result |
| --- | --- |
| The mean host delay is tolerated too | p99 of 100 to 112 ms: heartbeats are 300 ms late, so a part of each queue passes for host delay |
| Nothing is tolerated below 15 ms | Local cluster: quiet hosts reported a rise of 5 to 10 ms, and the backlog got 8.5 of 12 MB/s |
| **Twice the lowest mean is tolerated** | p99 of 74 to 89 ms |
| Growth per 50 ms of 3.5%, **5%**, 7%, 9% | Producers of 7.5 MB/s wait 0.93, **0.70**, 0.55, 0.47 s; the worst p99 is 85, **90**, 103, 128 ms |
| A backlog may queue 200 ms on its own links; **50 ms** | The queue peaks at 1.1 to 1.9 s; **0.47 s** |
| Heartbeats vary too: a median of 16, 24, 40 ms | Producers wait 0.7, 0.8 and 0.7 to 1.2 s |
| Each region's median rise instead of its largest | `PeakOutageTest`: 873 ms instead of 425, because queues are per connection |

An idle gateway that got producers during any peer's overload started with a window of 512 KiB. The window is now reduced only at a delay of 330 ms. A light producer then waits 1.7 s instead of 1.3 at the start of `NodeOverloadTest`'s
overload of the replica loops. Faster growth before that delay gave 2.2 s, and no pacing below 110 ms gave 4.8 s.

Client loops now admit paced requests within the open tokens. Before, any peer's overload sent every request to the core loop and back. The gain was not timed.

## Backfill

A simulated source of 36 MB/s, seconds for 150 MB, five seeds. Without noise it takes 6 s. "Noise" is a log-normal delay with a median of 20 ms, and loop pauses of 5 ms.

| Case | Before | Change | After |
| --- | --- | --- | --- |
| Noise, after 8 s of loop pauses of 100 ms | 37 to over 90 | Late timers extend the search's timeouts | 13 to 24.5 |
| Noise, and a pause of 150 ms every 3 s | 31 to over 90 | A pause halves the window per round trip, instead of resetting it | 24 to 25.5 |

Longer searches, a search whenever noise first shows, and seeding the noise from heartbeats gave 11 to 14 s under noise. Each broke `PacingTest`'s bound of 10 ms on a full link, by up to 186 ms.

**Wrong guess:** that backfill should pause while its gateway's writes wait. It stalled consumers' gap reads for 19 to 46 s, because they share the window. It now falls to 2 MB/s per source, and only while those writes are slow too.

**Wrong guess:** that the backlog was all that held backfill back. In the next full-size run it still took 49 to 132 s for 0.7 GB, and many 10 s periods had over half of their slices paused, also without local writes.
A broker has about ten peers there, and one slow host among them paused every source. A pause for lag now takes 250 ms to the source itself.

**Wrong guess:** that the survivors' waiting writes may be ignored below a delay of 250 ms (`cc1b587d`). At full size, backfill then never paused, and ended after 29 s. But its searches ran windows of 1 to 5 MiB at 20 to 100 MB/s, the survivors' median commit
took 130 to 180 ms, their brokers were judged degraded about 50 times, and their writes waited up to 62 s. That cause is inferred from the logs. Any waiting writes in both other regions pause backfill again, which has not run at full size with the other changes.

## Measurements

`a7332287` without and with these five commits, alternately, on 32 idle cores. The five cases ran side by side on 5 to 8 cores each, with links of 100 Mbit/s. The commits were not timed singly.

| Case | Figure | Before | After |
| --- | --- | --- | --- |
| `full-outage` on three brokers of one core, at 6,000/s; producers return 15 s after the start | Their longest write, s | 22.9, 17.8, 17.7 | 6.5, 6.9, 8.7 |
| | Survivors' longest from the start on, s | 0.79, 0.47, 0.46 | 0.57, 0.57, 0.50 |
| | Backfill of 0.2 GB, s | 22.7, 15.4, 18.2 | 22.3, 21.8, 20.6 |
| A cut of 8 s, at half the links' capacity | Last record of the cut, s after the return | 20.1, 16.1, 15.2 | 14.3, 11.4, 12.4 |
| | Writes are under 1 s again, s | 26.4, 20.4, 19.3 | 16.0, 15.5, 15.4 |
| | Survivors' longest after the return, s | 1.37, 0.60, 0.46 | 0.62, 0.72, 0.68 |
| | Backfill of 0.1 GB, s | 28.9, 21.5, 21.5 | 16.3, 13.3, 13.4 |
| `overload.py`, three times the capacity for 20 s | Goodput; no run had an election | 0.93, 0.89, 0.90 | 0.94, 0.93, 0.91 |
| `outage-at-peak` on real TCP, with six brokers and 32 KB messages | Survivors' longest in the first 7 s, s | 0.3 to 0.4 | **0.9 to 1.2** |
| | Their longest after that, s | 4.7, 4.3, 6.3 | **14.4**, 2.0, 5.6 |
| `second-outage` with 32 KB messages; `b` is killed 8 s after `a`'s producers return | Longest write of `a` from then on, s | 3.8, 1.2, 0.5 | **27.7, 26.1, 22.4** |

The first case had the verdict `FAIL` in all six runs. Its waits exceed the workload's limit of 5 s, but the violations were not printed. The others passed. In the first case, the backfill is bound by the cold broker's core, and gained nothing.


**The last row was a regression.** The returned gateway still yielded when `b` failed. Region `c`'s moved producers filled its own link, and `a` took that queue for its own and stayed at 0.5 to 1 MB/s. Another region's failure now ends a backlog after 1 s.
In one local run each, `a` then waited 0.85 s instead of at least 12.9. Why the former code escaped was not traced.

## What stands in the way

- **A return at peak** makes survivors wait for seconds on real TCP, before and after. The waits start at about the time when leaderships return, and were not traced.
- **Queues in sockets.** Heartbeats miss them, so they pass for host delay until the connection counts as overloaded. In one local run the survivors' median then rose from 54 to 220 ms for 2 s.
- **Starved hosts.** At full size the median returned gateway queued requests for 30 to 70 ms. Those that lost two of four cores to their host committed in 450 to 560 ms, at which overload mode admits about 3 MB/s, and writes waited up to 15.7 s. Survivors on such hosts waited up to 13.7 s.
- **Backfill detects noise only in its probes**, so it loses the first 5 s. Under noise it takes three to five times its limit in simulation.
