# Where the time goes at full size

`full-outage` is 400,000 JSON events/s on 90 brokers of 4 cores, with 36 client machines of 8 and default settings. The last run comes first, then three earlier ones of 0.3.1, then the [run of 0.3.0](#the-run-of-030).

## The table of 0.3.1

One run of `72049da4`, for the whole 840 s and with `-Xms5g` for the generators. **All 366 million messages were read back without a loss, duplicate or reordering, and no send failed. No write of a surviving region waited 15 s.**
The verdict is `FAIL`, because the workload allows 5 s. The hosts took 8% of the median broker's cores without a fault, and 56% of the worst one's.

| Phase | Limit | Half | 90% | Last | Long tail | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| A write without a fault, in `a`, `b`, `c` | 24, 24, 34 ms | 59, 66, 67 ms | p99: 307, 762, 516 ms | 4.7 s in `b` and `c` | | Not traced |
| A write while `a` is down, in `b`, `c` | 44 ms | 80, 81 ms | p99: 1.4, 1.8 s | 13.5 s | | A slower machine: the longest sampled sends were all at broker 87, whose host took 47 to 60% of its cores as the moved producers arrived. |
| Writes resume after the kill, by client machine | 0.58 s | 2.4 s | 6.7 s | 7.1 s | 0.4 s | In `c`, that broker's region; not traced further |
| First deliveries resume, by client machine | 1.9 s | 5.9 s | 7.1 s | 77 s | 70 s | A slower client machine, which was behind before the kill |
| A write of `b`, `c` while `a` returns | 44 ms | 87, 92 ms | p99: 836, 610 ms | 4.9 s | | Not traced |
| The writes that `a` had queued, from its return | 2 s | | | 21 s | | Not traced; the sampled ones were at two of the three brokers that started last. |
| A write of `a` once its producers are back | 24 ms | 73 ms | p99: 1.4 s | 6.3 s | | Not traced. One Java producer of `b` waited 12 s then. |
| A returned broker is healthy | 2 s | 4.7 s | 6.1 s | 8.0 s | 1.9 s | Not traced |
| Its backfill has ended, from the return | 5 s | 55 s | 68 s | 76 s | 8 s | It pauses while other writes wait. |
| A broker has restarted, in the rolling restart | 36 s | 138 s | 268 s | 349 s | 81 s | The gate admits five at a time. |
| A write in that restart, in `a`, `b`, `c` | 24, 24, 34 ms | 65, 69, 72 ms | p99: 537, 541, 557 ms | 8.5, 6.5, 5.7 s | | Not traced |

| The median broker's machine, and the one at 90% | No fault | `a` is down | `a` has returned | Its producers have returned | Rolling restart |
| --- | --- | --- | --- | --- | --- |
| Computing, % of all cores | 53, 60 | 56, 63 | 62, 68 | 56, 67 | 55, 61 |
| Of that, the broker | 28, 32 | 30, 34 | 36, 49 | 30, 38 | 30, 33 |
| Taken by the host, % | 7.9, 26 | 7.4, 17 | 6.1, 23 | 6.1, 26 | 10, 18 |
| Idle, % | 34, 46 | 33, 42 | 29, 36 | 34, 44 | 33, 39 |
| Loops waiting for a core, % of all cores | 15, 24 | 19, 26 | 22, 27 | 19, 27 | 18, 24 |
| Sending, MB/s | 25, 38 | 26, 39 | 29, 43 | 27, 41 | 25, 37 |
| Disk busy, % | 61, 79 | 56, 64 | 52, 63 | 59, 72 | 59, 65 |
| A Produce request's mean commit time, ms | 51, 70 | 66, 96 | 84, 533 | 60, 100 | 59, 77 |

The servers used 108 cores. What still exceeds 15 s, or is unexplained:

- **Deliveries on two client machines of `b` were up to 85 s late,** on one from before any fault. Their hosts took 40 to 65% of their cores while they fell behind, and they run the consumers of the busiest topic. The two machines with those
  consumers in `c` lost at most 31%, and had no such delay; nor had the other 20 of `b` and `c`. That points at the generators, but no run without such hosts has confirmed it.
- **The returned region's consumers** were more than 12 s behind until 59 to 115 s after its return. They had 45 s of records to read, while their brokers still backfilled.
- **Its queued writes** took up to 21 s from the return: `k17-returning-region-backlog`.
- Single Java producers waited 10 to 12 s, twice also in the warm-up, while none of their requests took over 3 s. That resembles the client's timeout for setting up a connection; it was not traced.
- The controller recorded 5 to 20 verdicts `degraded` or `slow` in most minutes, also long after the last restart. They no longer spread.

## Three earlier runs of 0.3.1

**None lost, duplicated or reordered a message, and all are `FAIL` because of waits, the longest of which exceed those of 0.3.0.** Each is one run on other machines, whose hosts took
far more of their cores than in that run, so they do not separate the code from the machines. 0.3.0 was not run again.

Other differences: the windows had 600, 600 and 540 s instead of 840, light clients now spread their Metadata requests, and the heap is no longer allocated in advance. For the second run, the slowest seventh of
the broker and client machines by a spin test was left out.

### The table of `6eb3f70e`

246 million messages were read back.

| Phase | Limit | Half | 90% | Last | Long tail | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| A write without a fault, in `a`, `b`, `c` | 24, 24, 34 ms | 60, 72, 69 ms | p99: 375, 287, 254 ms | 1.4 s in `b` and `c` | | Hosts took up to 47% of a broker's cores. |
| A write while `a` is down, in `b`, `c` | 44 ms | 97, 87 ms | p99: 594, 485 ms | 3.8 s | | At the kill |
| Writes resume after the kill, by client machine | 0.58 s | 2.8 s | 3.7 s | 3.8 s | 0.1 s | All were slow. Not traced. |
| First deliveries resume, by client machine | 1.9 s, with the eviction timeout | 3.7 s | 4.3 s | 4.5 s | 0.2 s | Not traced |
| A write of `b`, `c` while `a` returns | 44 ms | 121, 114 ms | p99: 1.4, 3.3 s | 13 s | | Not traced |
| A write of `a` once its producers are back | 24 ms | 180 ms | p99: 2.9 s | 14 s | | Not traced |
| A returned broker is healthy | 2 s | 4.5 s | 7.1 s | 15 s | 8 s | Not traced |
| Its backfill has ended, from the return | 5 s | 63 s | 86 s | 234 s | 148 s | It pauses while the other regions' writes wait. |
| A broker has restarted, in the rolling restart | 36 s | 324 s | | 59 of 93 nodes in 390 s | | One cell collapsed for 150 s. |

| The median broker's machine, and the one at 90% | No fault | `a` is down | `a` has returned | Its producers have returned | Rolling restart |
| --- | --- | --- | --- | --- | --- |
| Computing, % of all cores | 58, 64 | 62, 70 | 67, 74 | 65, 74 | 63, 69 |
| Of that, the broker | 31, 36 | 34, 39 | 41, 50 | 36, 46 | 36, 40 |
| Of that, its event loops | 22, 25 | 21, 24 | 21, 25 | 23, 25 | 24, 26 |
| Taken by the host, % | 4.9, 16 | 4.9, 15 | 3.9, 16 | 5.4, 15 | 7.7, 16 |
| Idle, % | 35, 46 | 30, 41 | 26, 35 | 28, 41 | 28, 35 |
| Loops waiting for a core, % of all cores | 17, 27 | 22, 29 | 22, 30 | 23, 33 | 23, 28 |
| Sending, MB/s | 25, 35 | 26, 38 | 28, 38 | 30, 64 | 26, 37 |
| Disk busy, % | 59, 73 | 53, 65 | 45, 58 | 56, 67 | 55, 63 |
| A Produce request's mean queue time, ms | 0.0, 0.0 | 1.4, 8.2 | 15, 359 | 1.0, 21 | 2.0, 11 |
| Its commit time, ms | 50, 82 | 72, 118 | 115, 433 | 79, 147 | 83, 126 |

## The runs side by side

| | 0.3.0 | `5c90dcd6` | `de529445` | `6eb3f70e` |
| --- | --- | --- | --- | --- |
| New in it | | [Shared thread](shared-loop-thread.md), [backlog](backlog-scheduling.md), [start](cold-start.md), [Fetch pacing](fetch-pacing.md) | Quick merges of the loops, backfill without pauses, a ramp of 4 s, lookups before an eviction | Without the first two of those |
| Taken by the host without a fault: median and worst broker, % | 0.6, 25 | 7, 55 | 3.6, 32 | 4.9, 47 |
| Server cores | 128 | 120 | 116 | 125 |
| Median write without a fault, ms | 65 to 72 | 70 to 89 | 67 to 73 | 60 to 72 |
| Writes resume: half, last | 0.9, 1.0 s | 1.3, 1.7 s | 1.4, 2.5 s | 2.8, 3.8 s |
| First deliveries resume: half, 90% | | 3.0, 9.3 s | 3.4, 4.5 s | 3.7, 4.3 s |
| A returned broker is healthy: half, last | 18, 24 s | 5.0, 13 s | 4.6, 6.8 s | 4.5, 15 s |
| Backfill: half, last | 55, 88 s | 72, 133 s | 29, 51 s | 63, 234 s |
| Survivors' longest write while `a` returns | | 14 s | 63 s | 13 s |
| Longest write of `a` in the 30 s after its producers' return | At most 21 s | 16 s | 34 s | 14 s |
| Rolling restart | 525 s | 87 nodes in 450 s | 348 s | 59 nodes in 390 s |
| Its longest write | 11 s | 28 s | 32 s | 139 s |
| Most brokers that judged themselves degraded in 15 s: return, restart | | 12, 4 | 34, 26 | 17, 15 |
| Failed sends | 8 | 0, and 60 duplicates that the light client miscounted | 1 | 904 |

The second run's failed send got `INVALID_PRODUCER_EPOCH`, which was not traced. The third's timed out.

## What stands in the way of 0.3.1

The first three rows were later examined [at a tenth of the size](comparison-at-a-tenth.md). The first one's guess was wrong: substitutes had resent their whole queues.

| Gap | Measurement | Next step |
| --- | --- | --- |
| **A verdict turns a shortage of CPU time into a collapse** | In the third run, brokers 44 and 74 lost 1.3 to 2 of their 4 cores. Their peer 14 began to drain at second 225, and within 4 s both were judged degraded. For 150 s they mostly had no Produce requests of their own: substitutes forwarded that load to them. All 503 leaderships went to one starved broker, then to the other. Most sampled sends over 20 s were in that cell. | Traced since: [resends multiplied the load, and the gate stopped broker 14](bugs/starved-cell-collapses.md). |
| Verdicts spread | Forwarded reads rose from 12,000 to over 50,000 a second during the second run's bursts of verdicts. The third run had bursts too, so the quick merge was at most a part of their cause. | [Four causes](bugs/verdicts-spread-under-load.md) are fixed since. |
| Writes resume later than in 0.3.0 | 2.8 s against 0.9. Suspects: the hosts, a shared thread in a burst of elections, and the 30,000 lookups before the evictions. | Compare with loops that never share a thread, on the same machines |
| Backfill and the survivors share the hosts | Without pauses it took 29 s and the survivors waited 63 s; with them 63 s and 13 s. The loops changed too. | Pace it by the hosts' idle time |
| CPU time | Two profiles per run: 28% kernel, 16 to 19% zstd, 6% collector, and no Java method above about 2%. One thread saves at most a fifth of the loops' time. | None is known that halves it |

## The run of 0.3.0

One run of `full-outage` on `4b8757b8`, for 840 s: 400,000 JSON events/s on 90 brokers of 4 cores, with 36 client machines of 8 and default settings.
`harness/time_table.py` computed the figures from each machine's counters. The machines are virtual: their traffic passes a tunnel that runs on their own cores, and their
processors differ by up to a factor of two. The checker read back all 366 million messages without a loss, duplicate or reordering. The verdict is `FAIL`, because of waits.

### The table

The job is a stream, so a phase's time is how long its requests or its recovery take.

| Phase | Limit | Half | 90% | Last | Long tail | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| A write without a fault, in `a`, `b`, `c` | 24, 24, 34 ms | 67, 65, 72 ms | p99: 303, 168, 206 ms | 1.0 s | | Waiting for a core. Hosts took up to 25% of a broker's cores, and 28% of a client machine's. |
| A write while `a` is down, in `b`, `c` | 44 ms | 90, 89 ms | p99: 362, 422 ms | 2.4 s | | More work: the slowest came as 1,000 moved producers connected. |
| Writes resume after the kill, by client machine | 0.58 s | 0.91 s | 0.95 s | 0.99 s | 0.04 s | All wait for the same heartbeat timeout. |
| Deliveries resume, by client machine | 0.62 s | 5.0 s | 5.6 s | 81 s | 76 s | A slower machine: one had a consumer 57 s behind before any fault, and its host took 11% of its cores. The next was at 5.8 s. |
| A returned broker is healthy | 2 s | 18 s | 21 s | 24 s | 3 s | All are slow: see below. |
| Its backfill has ended, from the return | 5 s | 55 s | 70 s | 88 s | 18 s | Waiting for others. The last broker had 8% more to copy than the median one, but yielded 46 to 87% of the time to its own disk or its producers' backlog. |
| A broker has restarted, in the rolling restart | 36 s | 255 s | 476 s | 525 s | 49 s | Waiting for others: the gate admits five brokers of one region at a time. |

How the limits are counted:

- **A write:** the round trip to the nearest other region (20, 20 and 30 ms; 40 between the survivors), 3 ms to the gateway and back, and a WAL write of under 1 ms.
- **Resuming:** the configured heartbeat timeout of 0.5 s, and one round trip each for the election and the commit. A delivery also needs one for a new assignment.
- **A start:** reading 0.3 GB of WAL at the 150 MB/s that such a disk delivered.
- **Backfill:** that start, and 0.3 GB of compressed data at the 115 MB/s that the slowest machines can send beside their live traffic.
- **The rolling restart:** 18 rounds of five brokers, each with such a start.

Only the resumption of writes is within twice its limit. Typical writes take 2.0 to 2.8 times theirs.

### What the brokers' machines did

Each cell has the median machine and the one at 90%.

| | No fault | `a` is down | `a` has returned | Its producers have returned | Rolling restart |
| --- | --- | --- | --- | --- | --- |
| Computing, % of all cores | 67, 73 | 68, 75 | 69, 75 | 70, 80 | 68, 73 |
| Of that, the broker | 34, 39 | 35, 40 | 39, 50 | 36, 49 | 36, 40 |
| Of that, its event loops | 25, 28 | 23, 26 | 23, 27 | 23, 27 | 24, 27 |
| Of that, its JIT compiler | 0.9, 1.2 | 2.8, 3.6 | 3.6, 14 | 1.2, 5.1 | 2.3, 2.7 |
| Taken by the host, % | 0.6, 4.0 | 0.8, 4.1 | 1.4, 4.3 | 1.2, 7.3 | 1.9, 6.4 |
| Idle, % | 31, 40 | 30, 39 | 29, 36 | 28, 39 | 29, 36 |
| Loops waiting for a core, % of all cores | 23, 28 | 24, 29 | 24, 29 | 26, 37 | 25, 28 |
| Sending, MB/s of 140 to 440 | 25, 38 | 28, 40 | 25, 38 | 27, 55 | 25, 39 |
| Disk busy, % | 21, 24 | 18, 21 | 16, 19 | 19, 22 | 18, 21 |
| A Produce request's mean queue time, ms | 0.6, 5.3 | 2.7, 7.8 | 8.4, 870 | 5.5, 108 | 6.5, 15 |
| Its commit time, ms | 49, 61 | 64, 79 | 77, 438 | 69, 106 | 65, 79 |
| Of that, the faster link's round trip | 27, 37 | 45, 48 | 43, 49 | 37, 45 | 38, 46 |
| Of that, a WAL write | 0.6, 1.1 | 0.7, 1.2 | 0.9, 1.7 | 0.8, 1.6 | 0.8, 1.3 |

The other half of the computing is the tunnel and the kernel. The median client machine computed 61 to 68% of the time.

So neither the links nor the disks are a limit. **The machines are busy with small requests, and the loops wait for a core as long as they run.** Default clients sent 337,000 Produce requests
and 355,000 others a second, for 398,000 messages. The servers used 128 cores, or 320 µs per message, against a floor of 22 µs. Busier brokers batch more: 60 of them carried 450,000 messages/s on 102 cores.

### What each change gained

These are single runs on different machines, so small differences mean nothing.

| | `2589f25c` | With [bounded health reports](health-at-scale.md) | `4b8757b8` |
| --- | --- | --- | --- |
| Outcome of the rolling restart | Collapse | 39 brokers in 270 s | All 90 in 525 s |
| Failed sends | 49 million | 43 | 8 |
| Median write without a fault, ms | 86 to 94 | 78 to 86 | 65 to 72 |
| Loops waiting for a core, % | 47 | 44 | 23 |
| Backfill: half, 90%, last | 114 s, 168 s, never | 104, 143, 160 s | 55, 70, 88 s |
| Longest write from 15 s after the return | 409 s | 124 s | 21 s |
| Longest write of `b` or `c` in the restart | 277 s | 19 s | 10 s |

The last column adds three loops instead of five, [backfill that ignores noise](backfill-pacing.md), the [fixes for restarts](rolling-restart.md), and idle sessions that do not count as flapping.

### What stands in the way

| Gap | Measurement | Next step |
| --- | --- | --- |
| Writes take over twice their limit | About 21 of a commit's 49 ms are neither link nor disk. A write passes several threads on two machines, and each waits for a core. | Fewer wake-ups and packets per request, or cores that no tunnel shares |
| A restarted broker is slow while its code is cold | Writes waited up to 11 s in the restarting region. They were at a few brokers, and some had lost their connections. In the return, the compiler took 14% of the cores at the 90th percentile. | Warm the request path before taking clients, and move fewer clients per step |
| A process needs 18 s to start | In the run before, one thread spent 16 s in the kernel before the first log line. The likely cause is the commit of the 3 GB heap that the harness sets, which a virtual machine must fault in. | Compare with a small initial heap |
| Backfill takes 11 times its limit | It yields to the returned producers' backlog, which is paced too. The last writes of that backlog waited 21 s. | One scheduler for both |
| Deliveries resume after 5 s | Writes resume after 1 s, so the rest is the takeover of the dead region's group members. It was not split further. | Trace one group |
