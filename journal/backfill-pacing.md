# Pacing backfill

## Problem

Thirty brokers of a returning region pull over links that also carry live replication. They should use 85% of the spare capacity and raise the live p99 by at most 10 ms, with no configured bandwidth and no coordination.

## Design

Disks need large requests and the link needs small ones: 1 MiB is 84 ms at 100 Mbit/s. So the source stages up to 2 MiB in memory, and the receiver pulls it in slices of 1/32 of its window. Pulling is self-clocking, and every slice is an RTT sample. Heartbeats alone give one sample per 100 ms, several round trips late; they only seed the base RTT.

Once per round trip the window is multiplied by `(base + target) / rtt`, using the round's smallest sample. Additive increase, as in LEDBAT, needs a gain that depends on the link size and the number of receivers; this factor depends on neither. 256 bytes per round are added so that shares converge.

## Steps

All numbers are from `SharedLinkSimulation`: one queue, live traffic at 40% with Poisson arrivals. They are the rise of the live p99 for 30 receivers at 40 ms, one seed, at 100 Mbit/s / 1 Gbit/s.

| Change | Seconds 5 to 15 | Seconds 15 to 35 | Note |
| --- | --- | --- | --- |
| First version, target 4 ms | 44 / 15 ms | 20 / 11 ms | Late receivers took the standing queue for the base RTT and added their own target; the slowest got 14% of the mean at 1 Gbit/s |
| Target 2 ms | 30 / 7.5 ms | 15 / 6.8 ms | |
| Base RTT seeded from heartbeats (initial window halved), target 2 ms | 13 / 6.3 ms | 15 / 6.5 ms | Slow start ended on jitter: 9% of spare in the third second with 3 receivers |
| Target 3 ms, slow start ends at the target, live messages of 1.2 KB and more instead of 8 KB | 12 / 6.9 ms | 13 / 6.6 ms | The workload changed too: 8 KB is far more than one WAL write holds at these rates |
| No growth during a probe, slow start factor 1.5 | 9.8 / 5.3 ms | 10.7 / 5.4 ms | The drained queue had made every window grow |

Wrong guess: that the synchronized probe (all receivers shrink to 60% for 150 ms every 5 s of wall-clock time) would be enough against late receivers. It repairs their base RTT only slowly, because one probe drains just part of a long queue.

## Comparison

Worst of three seeds over 60 s, start included; 30 receivers, 1 Gbit/s, 40 ms.

| Pacing | Spare used | Live p99 rise | Slowest receiver's share of the mean |
| --- | --- | --- | --- |
| Delay, 3 ms | 97% | 6.1 ms | 0.51 |
| Cap at 50% of spare | 49% | 1.0 ms | 0.98 |
| Cap at 90% | 88% | 2.0 ms | 0.98 |
| Cap at 110% | 99% | 192 ms | 0.98 |
| None | 101% | 182 ms | 0.96 |

A correct cap beats delay-based pacing on latency, but a 10% error is as bad as no pacing, and the right value changes with the load and the number of busy receivers. Delay-based pacing is the default, and the cap is an option. The unpaced figures are bounded by the simulator's 512 KiB connection window.

## Real TCP

Separate virtual machines: three 4-core brokers per region, 40,000 messages/s of 1 KB, and one link of 900 Mbit/s and 30 ms for both source regions. The p99 is the returning region's acknowledgement time, 55 to 59 ms without backfill. The rows marked "alternated" took turns of 10 s in one 10 GB backfill, three turns each; the others are single runs.

| Variant | Spare used | p99 | Outcome |
| --- | --- | --- | --- |
| No pacing | 100% | 2,392 ms | |
| Target 3 ms, alternated | 82 to 89% | 69 to 76 ms | |
| Shrink only after 3 delayed rounds, alternated | 75 to 89% | 66 to 78 ms (93 in a 1 GB run) | No gain; dropped |
| Slices round robin over the transfers, alternated | 97 to 99% | 121 to 176 ms | Dropped |
| Both, alternated | 99% | 140 to 177 ms | Dropped |
| Both with a 1.5 ms target, alternated | 96 to 97% | 75 to 86 ms | Dropped |
| Alternate between two sources, and hold the window between 3 and 6 ms | 97% | 136 ms | Dropped |
| Jitter allowance of twice the scatter above the target, unbounded | 99% | 594 ms; 5.3 s in a source region, longest wait 18.4 s | Runs away |
| The allowance bounded by 1.5 times the target | 87% | 53 → 83 ms | |

- **Round robin** was meant to smooth each source's load. Each sending machine had its own queue, so the round's minimum came from the emptiest one and probably hid the others. Untried: round robin with one minimum per source, steering by the largest.
- **The jitter allowance** passed every simulation, where a standing queue delays all samples alike. On the real link the longer queue apparently scattered them more, which raised the allowance again. The bound of 1.5 is the smallest tried that keeps the simulated 10 ms of jitter usable: bounds of 0, 1, 1.5 and 2 targets give 3%, 30%, 87% and 91% of spare.
- **Holding the window** between one and two targets raised the simulated use at 6 ms of jitter from 37% to 83%, but halved the slowest receiver's share (0.51 to 0.24).
- **A slow WAL at the start.** With 5,000 replicas per broker, storing the snapshots slowed the WAL, which ended slow start at a window of 6 KiB; the link was full only after 4 s. Windows under 256 KiB now stay in slow start. Simulated, 80% of spare is reached after 1 s instead of 3 s.
- Wrong guess: that one fsync per small gap limits the rate. That run copied 10,000 gaps, 450 MB, in about 10 s, and filled most of the link.
- Reads inside gaps were limited to 8, whatever their size. They are now limited to 16 MiB, so 64 small ones overlap their round trips. The gain for consumers is not measured, and neither is a fixed cap on real TCP.

## Weaknesses of the first design

- At 100 Mbit/s the rise is 8.9 to 12.4 ms, over the goal in three of four configurations. The link is 97% full, so bursts of live traffic drain slowly. Slow start also causes one spike of 20 to 40 ms there.
- Jitter looks like queueing. With up to 3 ms per direction, 97% of spare is used; with 6 ms, 76% after 15 s. A target of 2.5 ms gained about 1 ms of p99 but fell to 46% there, so the default stays at 3. Larger jitter is now estimated and subtracted; see [scale](scale.md#backfill-under-jitter).
- The simulator has no TCP congestion control, so it says nothing about packet loss.

## A bug that a test found

Under the operator's cap, both links woke at the same instant and the first always took the token, so one region supplied nothing. Each link now keeps its own turn.

## Second design

The first design used 87% of the spare capacity at +30 ms, and ran at 20 to 44 MB/s in all at full size. Current figures are in [catch-up](earlier-measurements.md#catch-up). Real runs below are single runs; "emulator" is 200 Mbit/s on one 8-core machine, and "machines" is 500 Mbit/s on separate ones.

### Most of the p99 was not the queue

| Cause | Evidence | Change |
| --- | --- | --- |
| BBR's PROBE_RTT | Spikes of 200 ms, with or without backfill. The baseline p99 in c was 127 ms with BBR and 56 with CUBIC. | See [tail latency](tail-latency.md) |
| Each partition's leadership returned when its gap closed. A transfer delays every response of a client connection, and there were about three per second. | Emulator: p99 of 66 to 84 ms in a and 114 to 120 in b throughout the backfill | Leaders return when the broker has stopped copying: 38 to 50 ms in both. The transfers still cost 2 s at a p99 of 140 to 210 ms, which neither the backfill nor the baseline figures include. |

### Steps of the pacing

Simulated figures are steady-state, for one seed.

| Change | Result |
| --- | --- |
| One window per source; late timers are made up for; jitter is measured in probes and slow start, and twice that is allowed | 90 connections, 1 Gbit/s: +30 ms. Slow start's own queue counted as jitter, and the largest estimate on a link sets its queue. |
| Jitter only from probes and the first samples, factor 1.25, falling faster than rising | +4.9 ms. With 20 ms of jitter, 93% of spare. |
| Slow start factor 1.3, and its last step is undone | The first 5 s: +33 → +19 ms |
| Spacing of a whole round trip instead of 0.9 | +4.9 → +9.8 ms, probably because a window that is not the limit does not react. Dropped. |
| Target 3 → 2 ms | 100 Mbit/s, 30 connections: 13.1 → 9.6 ms |
| Target 1 ms | Emulator: 69% of spare, against 80%. With 3 ms of jitter, 53%. Dropped. |
| Slow start ends after four late samples in a row | Peak at the start: 13 to 19 ms → 7 to 11 |
| **A fixed probe depth of 0.6 (12a61c3)** | Ran away in two real runs: p99 of 446 and 173 ms, and 2,250 drops in the emulator's queue. Apparently the burst at the return gave a large estimate, and the probe was too shallow to drain the queue that it allowed. We did not reproduce it in simulation. |
| The probe also removes the queued part of the window; at most 40 ms is allowed | Did not recur |
| Round trips on the live connection as a second signal (14b10f4) | A wrong guess at that runaway: a backlog in the live socket. With / without: 77% / 83% and 79% / 78% in the emulator, 60% and 74% / 80% on machines. Only the second pair had equal builds. No clear gain in p99. Removed. |
| The base RTT follows the last 3 to 6 s, within 5 ms of the long-term minimum | A loaded machine added 3 ms even in probes, and the window halved. Not measured alone. |
| Slow start resumes after 8 rounds without a queue; probe depth 0.8 | The depth gained one point. The other was not measured alone. |

### Floors

A WAL that was 10 ms slower than its best reduced the window to 2 KiB, which noisy machines did constantly. It now stops at 2 MB/s per source. That is 77% of the spare capacity in `PacingTest.slowWalReduces...`, so **the test's link became 12 times faster**, with its limits unchanged. A second model accepted this.

At full size, most brokers then closed 280 MB in 15 to 25 s, but three whose event loops ran only 20 to 50 times a second stayed under 1 MB/s for minutes. Below 2 MB/s, the window now follows the heartbeats when slices are persistently later than they are. This was tested only in simulation, and does not help where heartbeats are late too.

### Reads inside a gap

A forwarded read used one source, got half of its window, was repeated for every consumer group, and was not stored. With live traffic at 40%, that is less than the live rate, so consumers fell further behind. Beyond 64 reads they failed at once and spun. A read now raises the priority of the copy, and is answered from the local log.

### Still weak

- Under jitter, the first 5 s use only 16 to 70% of the spare capacity, and the slowest of 30 receivers can get 1 to 4% of the mean rate until the others finish.
- Separate machines showed stalls of about 200 ms every 10 to 20 s, also without backfill. One run's GC log had no long pause. The cause is unknown.
- The wait at a second region's return is not caused by backfill, which fell to 1 to 3 MB/s in the worst case. The returning producers' backlog fills the capped links as live traffic.

## Third design: stay just under the capacity

A trace of every round on the emulator (500 Mbit/s) showed why the second design met both targets only
sometimes. It held each round's *smallest* sample at the base plus the allowed delay, so the queue never
emptied. The loaded machine's jitter raised the allowance to 3 to 9 ms, and the window oscillated by another
4 ms. The link was 99% full, and the p99 was 9 to 20 ms up.

The window now shrinks only when the queue stands for two rounds, to 1% below the link's rate. It then grows
by 0.4% per round, and after six rounds the growth doubles every three, up to 20%. That replaces slow start.

Variants took turns of 8 s in one endless backfill, three turns each. Without backfill, the p99 was 62 to
73 ms in the first run and 54 to 56 ms in the second, on a quieter host.

| Run | Variant | Spare used | p99 in c |
| --- | --- | --- | --- |
| 1 | Second design | 80 to 87% | 70 to 80 ms |
| 1 | The same without a jitter allowance, target 1.5 ms | 67 to 74% | 75 to 84 ms |
| 1 | Back off by 4% after *one* delayed round | 8 to 67% | 62 to 105 ms |
| 2 | Back off by 2% after two; 0.5 ms of jitter ignored | 76 to 92% | 61 to 67 ms |
| 2 | **The same; 1.5 ms of jitter ignored** | 88 to 91% | 60 to 61 ms |
| 2 | After three rounds, no allowance, target 1.5 ms | 87 to 90% | 61 to 64 ms |
| 2 | After two, no allowance, spacing 0.97 | 47 to 90% | 60 to 76 ms |

One delayed round is usually an event loop that stalled, so reacting to it starves the backfill.

| Further change | Result, simulated unless marked |
| --- | --- |
| Slices of at least 1 KiB instead of 2 | 90 connections on 100 Mbit/s: +17 → +8 ms. Their windows of 3 KiB gave too few samples. |
| Half the jitter as the allowance | 1% of spare at 10 ms of jitter. The whole of it stays. |
| Undo the last increase at the first sign of a queue | The first 4 s with 30 connections on 100 Mbit/s: +17 → +11 ms |
| A decrease halves the count of growth rounds instead of resetting it | With a larger jitter factor: 15% → 44% of spare in the first 4 s at 10 ms of jitter |
| The base RTT is that of the last probe, not of 3 to 6 s | Emulator, after a second cut: 16 → 26 to 35 MB/s, one run each. We inferred the cause, a minimum from the idle failover, and did not trace it. |
| All windows restart when a source fails | They had grown into the link while writes waited for elections. Not measured alone. |

Not built: the kernel's smoothed RTT as the signal. It would exclude the event loops' delays, but arrives
a round trip later, and sees nothing behind a relay or a proxy.

**A host that is short of CPU still slows backfill**, because its stalls last several rounds. In a 10 GB run
at 500 Mbit/s on seven saturated cores, with a build running beside it, backfill got 57% of the spare
capacity, and the p99 in c was 72 to 138 ms in each 6 s after the first 18. We did not run the second design under that load.

### Many brokers, with real TCP

The first such runs overflowed the link's queue, which the simulator never did. The brokers were short of CPU
when their sessions started, so each window measured 20 to 60 ms of jitter, and was allowed that much queue.
The queue then never drained: base RTTs read 50 to 70 ms instead of 31 and 41, and retransmissions looked like
more jitter. One run each; rows three to six have 25 connections on 35 Mbit/s and five cores.

| Variant | Drops into c | p99 in c | Ended sessions | Spare used |
| --- | --- | --- | --- | --- |
| 100 connections, 100 Mbit/s, 30 brokers on seven cores | Not read | 11.6 s | 149 | Not computed |
| 36 connections, 50 Mbit/s | 10,590 | 64 → 696 ms | 4 | 78% |
| Up to 40 ms allowed for jitter | 4,426 | 88 → 406 ms | 0 | 74% |
| And small windows pause fully in their first probes | 10,144 | 84 → 3,752 ms | 36 | 71% |
| The pauses, and at most 8 ms | 333 | 73 → 149 ms | 0 | 65% |
| **At most 8 ms, no pauses** | 20 | 86 → 141 ms | 0 | 67% |
| The same, with 36 connections on nine cores | Not read | 55 → 81 ms | 0 | 72% |

Wrong guess: that the base RTT was the root cause. The pauses left too few samples to lower the jitter estimate.
The limit of 8 ms gives up paths with more than about 10 ms of jitter each way. Untried: treating a
retransmission as congestion.

The second design had the same 40 ms. Simulated with 90 connections and 3 s of heavy jitter at the start, it
needed 16 s to drain the queue, and the third 8 s. The limit came after most runs in the documentation.

## Delay that varies slowly

At full size, returning brokers copied 2 to 4 MB/s on links that were not full. Part of that had another cause, but the simulation reproduces such a collapse once the
round trip varies for tens of milliseconds at a time, whatever the load (`varyRoundTrip`). Jitter per packet does not, up to 15 ms, and neither do random pauses of the loops: some sample of each round is still fast.

`dbb5cad3` estimates this noise from falls of the round trip that no smaller window explains. Under noise, a window grows in each round without delay, and shrinks only after
up to 2 s without one. Spare capacity used and rise of the live p99 in seconds 12 to 20, at 200 Mbit/s and 40 ms, one seed:

| Receivers, noise | Current | First variant | Half the allowance, growth continues while held | No tolerance near a confirmed limit (`dbb5cad3`, `-DH=100000 -DD=2 -DF=3`) |
| --- | --- | --- | --- | --- |
| 30, none | 96%, +5 ms | 96%, +6 | 96%, +5 | 96%, +6 |
| 3, 10 ms per packet | 97%, +11 | 98%, +13 | 97%, +15 | 98%, +15 |
| 30, 15 ms per packet | 96%, +10 | 96%, +14 | 96%, +23 | 96%, +18 |
| 3, 6 ms for up to 100 ms | 5%, +0 | 11%, +1 | 23%, +4 | 51%, +4 |
| 3, 15 ms for up to 100 ms | 1%, +0 | 93%, +13 | 92%, +10 | 84%, +6 |
| 30, 15 ms for up to 100 ms | 8%, +0 | 96%, +12 | 95%, +12 | 95%, +15 |
| 30, 30 ms for up to 200 ms | 10%, +0 | 95%, +22 | 95%, +18 | 89%, +7 |
| 30, 30 ms for up to 600 ms | 5%, +2 | 7%, +2 | 14%, +2 | 5%, +2 |

Every variant breaks the bound of 10 ms in cases that meet it today, and none reaches 85% within 5 s with three receivers. None ran on real TCP, where earlier allowances ran away. So it
was removed. Subtracting the jitter estimate from the noise restores the bound, but also the collapse.

## Fourth design: follow the delivered rate under noise

Without noise, the third design is unchanged. `NoiseEstimator` looks for delay that backfill cannot have caused: it remains after all
windows have shrunk by more than it takes to drain such a queue, as in a probe. `RateFollower` then sizes the window as the highest delivered
rate of the last 1.5 to 3 s, times the path's RTT plus a small queue. A slow round no longer shrinks it.

Simulated at 200 Mbit/s and 40 ms. "Before" has two seeds and seconds 6 to 18; "after" has five seeds and seconds 12 to 28.

| Receivers, noise | Before | After | Rise of the live p99, ms | Seeds at 85% in seconds 4.5 to 6 |
| --- | --- | --- | --- | --- |
| 3, 10 ms per packet | 94 to 95% | 94 to 96% | 8 to **11** | 5 |
| 30, 15 ms per packet | 95 to 96% | 95 to 96% | 8 to 9 | 5 |
| 3, 6 ms for up to 100 ms | 5 to 24% | 85 to 97% | 8 to **11** | 3 |
| 3, 15 ms for up to 100 ms | 2 to 5% | 94 to 96% | 7 to 10 | 5 |
| 30, 15 ms for up to 100 ms | 11 to 29% | 94 to 95% | 7 to **21** | 5 |
| 3, 30 ms for up to 200 ms | 1% | **82** to 90% | 5 to 9 | 3 |
| 30, 30 ms for up to 200 ms | 8 to 11% | 86 to 90% | 6 to 9 | 5 |
| 30, 30 ms for up to 600 ms | 5% | **78** to 88% | 2 to **16** | 5 |
| 3, 80 ms for up to 200 ms | 0 to 1% | **61 to 66%** | 1 to 8 | 0 |
| 6, log-normal: median 25 ms, p99 84 | Not run | **69** to 86% | At most 6 | 1 |

Without noise, 18 runs with 30 and 90 receivers gave the same figures as before. The search at the start raises the p99 of the first 4.5 s by up to 74 ms.

| Variant | Why it failed |
| --- | --- |
| Hold the window while a delay is within the estimate of unexplained falls | Own oscillations count as noise: +15 to +27 ms in cases that met 10, and noise of 600 ms still collapsed. |
| A hold time that follows the length of past delays, and undoing spurious decreases | +22 ms without noise. The growth had been reset before the noise was known. |
| Search again whenever a window falls to a third, or rises by a quarter | One receiver's rate follows its window even on a full link, because it takes from the others. They then search too: +50 to +200 ms for good. **Only a signal that all receivers share is safe.** So the search runs once, and later growth needs rounds with an empty queue. |
| Rounds just after a probe as samples of the rate | The queue has not refilled, so they overstate it every 2 s: +130 ms with 90 receivers. |
| A delay that outlasts a decrease counts before the first probe | Receivers that join hold the queue: +90 ms with 90 receivers and no noise. Waiting for a probe costs up to 2 s. |
| A full search after each pause for an overload | Found on real TCP, on a link that was 78% full: the search itself caused the pause. Simulated with six seeds, that cycle used 28 to 35% at +25 to +28 ms. Stopping the next search at half the interrupted rate gave 51 to 95%, and **at 0.8 of it** 92 to 96% at +6 to +10 ms. |
| A search ends at the first round with a long delay | One outlier left a window at a tenth of its share. |

**What stands in the way.** A window that fills the link through a delay of N ms makes a queue of N ms when the delay ends. So 85% and +10 ms
can both be met only up to about 30 ms of noise. Receivers also detect noise at different times, and a late one finds the link full: the slowest got 1 to 98% of the mean rate.

## Rules in 0.3.0

### Gaps

A replica that is further behind than its leader's memory tail, which holds about 2 s of entries (more during a planned restart), does not replay what it missed. It installs a small snapshot (end offset, log start, tombstone horizon, producer state) and follows the live tail at once, so it counts in the quorum again whatever its backlog. The offsets that it skipped are a **gap**. Damage found on disk becomes a gap too.

| While a replica has a gap | |
| --- | --- |
| Produce, and Fetch at the tail | Served locally |
| Fetch inside the gap | Waits while that range is copied ahead of other gaps, so it crosses the link once for all consumers. It is forwarded instead if the disk is full or other gaps have fewer copies. Partitions with waiting reads take turns, which divide the bytes of 3 s among them. After 1.5 s, a turn moves to a source that is six times faster. Without a reachable source the response is empty; the consumer is never reset. |
| ListOffsets by time | Answered by a replica without a gap, or with a retriable error |
| Permits and moves | The replica is not in sync |
| Leadership | It can be elected. Preferred leaderships return while its broker is copying. Retention by time waits at a leader's gap. |

Each replica reports a **gap-free index**: the Raft index up to which it durably holds all retained records. It is conservative. It is 0 after damage to older records, and after a crash that follows a snapshot before the next checkpoint. It jumps to the match index when the last gap is durable.

### Backfill

The replica with the gap schedules the copy. It uses a replica of its own region if there is one (a move), and otherwise both other regions at once. Partitions with the fewest reachable copies go first, then the smallest gaps. Up to 512 small gaps share one transfer, and a large gap is split into ranges that are each written sequentially.

A transfer is 64 KiB to 2 MiB, read from disk in one piece and verified by CRC32C, as is each batch. Nothing about progress is stored: after a restart, the gaps are whatever the log does not cover. If a source fails or has a gap itself, another one supplies the range; a range that nobody holds is retried twice a second and counted as stalled. Each request names the generation that the source must have, so a copy that a single-copy recovery abandoned supplies nothing. Offsets that retention deletes meanwhile are not copied. Backfill pauses while the disk is full.

From feature level 2, batches travel as compressed blocks of one partition each, unless the receiver has `transport.compression: off`. Pacing and the cap count compressed bytes. Each source has 4 transfers in flight, and up to 16 on a fast link.

`stretchlog status`, the status page and the metrics show each broker's progress, rate and estimated time left.

### Pacing

The receiver pulls each transfer in slices and measures their round trips. It keeps one window per source broker. The window shrinks when the link's queueing delay exceeds the target for two round trips, and otherwise grows, slowly at first. That needs no configured bandwidth and no coordination between brokers.

For 200 ms of every 2 s of wall-clock time, all receivers slow down, so that the queue drains and they measure the path's own delay and jitter. This assumes clocks within about 50 ms of each other. More skew can lengthen the queue, but cannot affect correctness.

| Condition | Effect on each source's rate |
| --- | --- |
| The link is full | Falls, to at least 1 KiB per round trip |
| Jitter exceeds the target | The allowed delay rises to about the jitter, at most 8 ms |
| A delay remains when the receivers slow down, so it is noise, such as that of busy hosts | Follows the highest rate of the last 3 s, with a queue of the target plus a sixth of the noise. Finding that rate adds a queue of up to about 70 ms once, in the first seconds. |
| Another source fails | Starts again from 8 KiB per round trip, so that the writes that waited for elections pass first |
| The WAL of either broker is more than 10 ms slower than its recent best, its storage pressure passes 0.1, or the receiver's backlog begins to delay other regions | Falls to 2 MB/s |
| Slices are late but heartbeats are not, so an event loop is short of CPU | Falls to about 2 MB/s |

Every 10 s, a backfilling broker logs a line `Backfill from node` for each source, with the rate, the window, the noise and how often it yielded to a disk or an overload.

| Setting | Default | Meaning |
| --- | --- | --- |
| `backfill.target_delay_ms` | 2 | Queueing delay that backfill may add. Raise it if backfill leaves a link idle. 0 turns pacing off; then set a cap. |
| `backfill.max_bytes_per_second` | 0 (none) | Cap per receiving broker, gap reads included |
| `scrub.bytes_per_second` | 4 MiB | Least rate at which stored records are verified; 0 turns the scrub off |
| `scrub.interval_ms` | 1 hour | Least time between the starts of two scrub passes |

### Limits

| Limit | Value | Beyond it |
| --- | --- | --- |
| Producers in memory, per partition | 131,072 | The least recently writing ones are archived |
| Producers in memory, per broker, counted once per replica | A sixth of the heap: 1.8 million per GiB | The partitions with the most producers archive their least recently writing ones, and the broker logs a warning |
| Bloom filters of archived producers, per broker | 4% of the heap: up to 14 million producers per GiB | A lookup reads the blocks without a filter from disk |
| Batches whose sequence KafkaJS has reused, per partition | 4,096 | The oldest is forgotten, and its retry can be stored twice |
| Transfers being received | 4 per source, 32 in all | Queued |
| Backfilled bytes not yet durable | 32 MiB | No new transfer starts |
| Transfers staged by a source | 48 MiB | Refused; the receiver retries |
| Wait of a read inside a gap | 5 s | Empty response; the range keeps its priority |
| Ranges into which reads split the gaps of one replica | 32 | The read is forwarded |
| Concurrent forwarded reads, per broker | 16 MiB: 8 large or 64 small ones | Up to 16,384 are queued, for at most 5 s |
| Concurrent lookups by time, per broker | 4 | Up to 65,536 are queued, for at most 30 s; then a retriable error |
| Consumer reads waiting for the disk | 128 MiB | Empty response |
| Distinct keys per compaction pass | 500,000 | Further passes, each of which rewrites the log |

### On real TCP, with saturated cores

`rebuild.py` with 500 partitions, 3,000 JSON events/s and links of 30 Mbit/s, on four cores of a machine with a load average of 80. **These are not reportable timings**:
the wiped broker needed 18 to 23 s to start copying, and the runs without compression did not finish.

| Pacer, compression | Copied, MB/s | Spare used in the last 10 s | p99 in region a: before, during |
| --- | --- | --- | --- |
| Fourth design, on | 10.1 | 24 to 78% | 81, 252 ms |
| Fourth design, off | 2.9 and 2.5 | 51 to 99% | 105, 901 ms; 97, 627 ms |
| Third design, off | 2.5 | 37 to 69% | 155, 438 ms |

So compression gave about 3.5 times the rate. The fourth design may cost more latency than the third on a capped link with starved hosts: live connections
yield to a search and queue in their sockets, where no slice sees it. One run of the third design does not settle that, and neither ran on an idle machine.
