# Where the time goes at full size

One run of `full-outage` on `4b8757b8`, for 840 s: 400,000 JSON events/s on 90 brokers of 4 cores, with 36 client machines of 8 and default settings.
`harness/time_table.py` computed the figures from each machine's counters. The machines are virtual: their traffic passes a tunnel that runs on their own cores, and their
processors differ by up to a factor of two. The checker read back all 366 million messages without a loss, duplicate or reordering. The verdict is `FAIL`, because of waits.

## The table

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

## What the brokers' machines did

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

## What each change gained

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

## What stands in the way

| Gap | Measurement | Next step |
| --- | --- | --- |
| Writes take over twice their limit | About 21 of a commit's 49 ms are neither link nor disk. A write passes several threads on two machines, and each waits for a core. | Fewer wake-ups and packets per request, or cores that no tunnel shares |
| A restarted broker is slow while its code is cold | Writes waited up to 11 s in the restarting region. They were at a few brokers, and some had lost their connections. In the return, the compiler took 14% of the cores at the 90th percentile. | Warm the request path before taking clients, and move fewer clients per step |
| A process needs 18 s to start | In the run before, one thread spent 16 s in the kernel before the first log line. The likely cause is the commit of the 3 GB heap that the harness sets, which a virtual machine must fault in. | Compare with a small initial heap |
| Backfill takes 11 times its limit | It yields to the returned producers' backlog, which is paced too. The last writes of that backlog waited 21 s. | One scheduler for both |
| Deliveries resume after 5 s | Writes resume after 1 s, so the rest is the takeover of the dead region's group members. It was not split further. | Trace one group |
