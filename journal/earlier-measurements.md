# Measurements of 0.1 and 0.2

The runs of earlier releases, by the page of the manual that they concern. [Performance](../docs/performance.md) has the current figures.

## Catch-up

`workloads/catch-up.properties` cuts off region c and heals it. Messages of 8 KB take 38% of the two links into c, whose round trips are 30 and 40 ms. There is one broker per region, with 600 partitions, TLS and BBR. The runs at 300 and 200 Mbit/s scale its rate, and have one consumer group:

```sh
harness/compare.py workloads/catch-up.properties stretchlog --record-metrics --keep-logs --compare-replicas \
  --broker-heap 1g --set link.mbit=300 --set rate=3500 --set groups=1 --set warmup.s=15 \
  --set duration.s=645 --set 'faults=1 isolate c; 358 heal'  # 60 GB in TMPDIR
harness/catch_up.py RUN_DIRECTORY/output --warmup-s 15 --return-s 358 --end-s 645 --inbound-mbit 600
```

- **In quorum** is the time from the heal to the last installed snapshot, sampled twice a second.
- **Spare used** is stored bytes over the capacity that live traffic leaves, from the heal to the last gap.
- **p99** is that of acknowledgements in c, which always cross a capped link: after the backfill → during it. It omits the first 10 s, in which c's producers send what they had buffered.
- **Wait** is the longest for an acknowledgement in a and b, from the heal on.

The [emulator](../docs/benchmarking.md#comparing-with-apache-kafka), brokers and clients shared the listed cores of a 32-core machine that other work kept 50 to 90% busy. Data was in memory. Each row is one run, and none had an election during the backfill. Rows marked † allowed 40 ms for jitter instead of 8, as all commits before `715de14` did.

| Cores | Links | Backlog | In quorum | Spare used | p99 | Wait |
| --- | --- | --- | --- | --- | --- | --- |
| Target | | | 10 s | 85% | +10 ms | 1 s |
| 9, on `715de14`; the host was short of CPU for the first half | 300 Mbit/s | 10.2 GB | 2.3 s | **80%** | **52 → 100 ms** | 0.54 s |
| The second half of that run | | | | 93% | 52 → 58 to 63 ms in each 15 s | |
| 9, on `715de14`; c was killed, so times include its start | 300 Mbit/s | 1.1 GB | 4.3 s | **74%** | 56 → 59 ms | 0.22 s |
| 9, on `715de14`, until a second cut after 20 s | 300 Mbit/s | 1.0 GB | 1.2 s | | | 0.14 s |
| 7 †, until a second cut | 300 Mbit/s | 10.2 GB | 1.7 s | 89% | 53 → 61 ms | 0.42 s |
| 4 †, short of CPU | 200 Mbit/s | 1.0 GB | 2.4 s | 69% | 59 → 213 ms | 0.34 s |
| 7 †, saturated, on `7d81716`, stopped after 7.6 GB | 500 Mbit/s | 10 GB | 9.9 s | 57% | not measured → 395 ms | 4.8 s |
| Separate machines, earlier pacing (up to `9e6881e`) | 500 Mbit/s | 10.1 GB | 1.6 s | 84% | 61 → 81 ms | |
| The same, until a second cut | 300 Mbit/s | 10.2 GB | 0.9 s | 85% | 62 → 72 ms | |

Brokers that are short of CPU miss both pacing targets, because their own delays look like a queue. For the first 3 to 15 s, c's producers use the links for their backlog, which lowers the figure of a small backfill. The 4.8 s predate the rule that a catching-up gateway does not slow its peers.

On separate machines with the earlier pacing, consumers in c that replayed three topics through the gaps read 34 to 103 MB/s until they reached the tail, 10 s later. Their live rate was 6 MB/s, and the links had 200 Mbit/s.

### A region whose processes were killed

Times count from the start command. They include about 1.4 s per 2 GiB for the harness's pre-touched heap. The runs with 5,000 replicas had 4,000 messages/s of 1 KB, and their data on a busy disk. All were measured no later than `b9050ce`.

| Replicas per broker | Cores | Backlog | Broker started | In quorum |
| --- | --- | --- | --- | --- |
| 600 | 9 | 1.1 GB | 2.8 s | 4.3 s |
| 5,000 | 9 | Under 0.1 GB | 3.8 s | 5.8 s |
| 5,000 | 7, three runs † | Under 0.1 GB | 5.9 to 6.0 s | 8.6 to 8.8 s |
| 600 | 4 †, short of CPU | 1.2 GB | 7.4 s | **11.6 s** |
| 600 | 4 †, short of CPU | 10 GB | 7 s | 10 s; some replicas fell behind again until **23 s** |

A checkout has a class data archive, which saves about 1.5 s. Release archives and images have none.

### A second region fails during backfill

Region b, which produces 49% of the traffic, is cut off for 10 s. The waits are the longest for an acknowledgement in region a. `--compare-replicas` hashes the batches that each region serves.

| Network | Backlog | Wait at the cut | Wait at b's return | Checker | Replicas |
| --- | --- | --- | --- | --- | --- |
| Emulator †, 300 Mbit/s | 10.2 GB | **1.02 s** | 0.61 s | Passed | Identical, 20.6 GB |
| Emulator, 300 Mbit/s, on `715de14` | 1.0 GB | 0.95 s | 0.52 s | Passed | Identical, 3.1 GB |
| Emulator †, 200 Mbit/s | 1.0 GB | 0.93 s | 0.76 s | Passed | Identical, 2.8 GB |
| Emulator †, 500 Mbit/s | 1.1 GB | 0.98 s | 0.42 s | Passed | Identical, 4.3 GB |
| Separate machines, 300 Mbit/s, earlier pacing and admission (up to `9e6881e`) | 10.2 GB | 1.3 s | 6.0 s | Stopped early; no violation in 400 of 600 partitions | Identical, 20.9 GB |

In these runs, detecting the cut took 500 ms of the wait; it now takes 250 ms.

### Alternatives

The emulator on an 8-core virtual machine: 200 Mbit/s, 120 partitions, a backlog of 1.05 GB. The ranges cover three alternating runs, with the earlier pacing (up to `9e6881e`).

| Catch-up | Spare used | Rise of the p99 in c | Longest wait in a and b |
| --- | --- | --- | --- |
| Delay-based pacing (default) | 80 to 84% | 7.9 to 9.2 ms | 0.4 to 0.5 s |
| Fixed cap at 87% of the spare capacity | 84% | 4.3 to 10.7 ms | 0.2 to 0.3 s |
| No pacing | 81 to 91% | 205 to 467 ms | 0.4 to 0.5 s |
| In order and unpaced, as in plain Raft (not offered) | | 33 to 36 s | 10 to 26 s |

A correct cap is as good as pacing, but the correct value changes with the load and the number of busy receivers.

### Many brokers on one link

With real TCP, every broker of a region shares partitions with every broker of the others (`controller.copyset_width`), and `kafka.produce_window_bytes` is 128 KiB. All brokers shared a few cores, so their delays are part of the p99. Each row is one run. The figures of this section were measured no later than `b9050ce`.

| Brokers per region | Connections per link | Link | Cores | Spare used | p99 in c | Ended sessions |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 36 | 50 Mbit/s | 9 | 72% | 55 → 81 ms | 0 |
| 5 | 25 | 35 Mbit/s | 5 | 67% | 86 → 141 ms | 0 |

**The pacing targets have not been met with many brokers on real TCP**, and no run had 30. At the heal, the other regions waited up to 1.3 and 0.5 s.

The next figures are **simulated**: the production transfer code on a link of 100 Mbit/s with one queue, 5% jitter, no loss and no TCP, of which live traffic takes 40%. Each is the worst of three seeds over 60 s, the start included. `PacingComparison` in the `replication` tests prints them. Thirty brokers have 30 connections, or 90 at a copyset width of 3.

| Connections | RTT | Spare used | Live p99 rise |
| --- | --- | --- | --- |
| 3 | 20 / 40 ms | 95% / 94% | 5.6 / 6.7 ms |
| 30 | 20 / 40 ms | 94% / 94% | 6.3 / 7.3 ms |
| 90 | 20 / 40 ms | 94% / 93% | 8.8 / **12.7 ms** |

## Restarts on one machine

Each run is a [local cluster](../docs/local-cluster.md) with its clients on one 32-core AMD EPYC machine. In every run, no send failed, nothing was lost and nothing was misplaced. [Performance](../docs/performance.md) has the restart under full load, on separate machines.

**90 brokers, 15,000 partitions, 600 messages/s, peer TLS.** All 93 nodes ask for a permit at once, and each controller has one core until its restart. Consumers read a tenth of the topics. The target is 10 minutes and no wait over 1 s; two of three runs on an otherwise idle machine met the wait.

```sh
harness/restarts.py permits workloads/rolling-restart.properties --pin-controllers --dir run \
    --set duration.s=150 --set warmup.s=15
```

| Time for 93 nodes | Longest ack wait | Longest delivery delay | Slowest controller `/healthz` | Machine busy |
| --- | --- | --- | --- | --- |
| 135 s | **1.24 s** | 1.06 s | 243 ms | 74% |
| 128 s | 0.82 s | 0.78 s | 434 ms | 71% |
| 131 s | 0.86 s | 0.80 s | 132 ms | 72% |

**Three supervisors at once.** Nine brokers, 8,000 messages/s, peer TLS, three runs on an otherwise idle machine: all 12 nodes restarted in 78, 75 and 76 s. The longest ack waits were 0.46, 0.52 and 0.78 s, and the longest delivery delay 0.86 s. On five or nine cores of a busy machine, four runs waited 0.94 to **1.44 s**, and three did not finish within their timeouts of 90 and 100 s.

```sh
harness/restarts.py supervisors workloads/small.properties --set duration.s=120 --dir run
```

**30 minutes of churn.** Six brokers, 400 messages/s, on `edaa994`. The two runs and their clients shared seven cores.

```sh
harness/restarts.py churn workloads/rolling-restart.properties --dir run --set brokers.per.region=2 \
    --set partitions.per.topic=50 --set rate=400 --set warmup.s=60 --set duration.s=1800 \
    --set max.wait.ms=0 --jvm-option=-XX:TieredStopAtLevel=1 --jvm-option=-Xmx1500m
```

| Further options | Disruptions in a, b, c | Messages checked | Longest ack wait |
| --- | --- | --- | --- |
| None | 24, 23, 23 | 742,959 | 2.9 s |
| `--ignore-permits c --set topics=3 --set producers=9 --set groups=3` | 70, 71, 179 | 744,174 | 12.5 s |

With permits ignored, 242 of 1,538 status samples showed a request waiting for a node that was down without one. Region c can still stop a node after another region's last check; the partitions on both then wait. [Testing](fault-catalog.md#cases-of-the-restart-gate) lists the gate's tests.

## Traffic priorities

[Separate virtual machines](../docs/benchmarking.md#separate-machines) with up to 15% steal time, default Java clients, and three
brokers of 4 cores per region, on `34c8f28`. Each figure is one run, and the worse of regions b and c. The targets are a wait of 0.5 s and
a per-second p99 under twice its steady value of 70 to 100 ms. **No run met both.**

| Workload | Longest wait at the failure | From the return on | Worst per-second p99 then | Backlog drained after |
| --- | --- | --- | --- | --- |
| `dense-return`, two runs | **0.62, 0.62 s** | 0.47, 0.29 s | **344, 228 ms**; over the target in 3 and 2 of 60 s | 51, 57 s, of which 17 s are the processes' start |
| `tenth`, `10 isolate a; 40 heal`, disks of 125 MiB/s, links of 260 Mbit/s | **0.54 s** | **0.60 s** | **430 ms**; over 140 ms in 12 of 50 s | 39 s, at 80% of the spare capacity |
| The same with `12 move-producers a; 70 return-producers a` | **0.62 s**; **2.6 s** at the move, where the generator lagged by 1.5 s | 0.32 s | **245 ms**; over the target in 1 of 50 s | 4 s |

- The `tenth` runs ended before the backfill did. No run found a violation, but two checks were incomplete: one lacked a
  shard's output, and one had two acknowledgements without an offset. Its totals show that both records were stored once.
- Pacing delays the returning region. On an earlier build without it, and with busier client machines, `dense-return`'s backlog drained after 38 s, and on `tenth` the other regions waited 21 s.
- **A burst of five times `dense-return`'s rate misses its target of 1 s.** Waits stayed under 1.1 s for 6 s. Then the busiest region's brokers
  were judged short of CPU and lost their leaders; its clients waited 8.8 s, and the others 1.7 s.

## Storage

`StorageBenchmark` (test sources; arguments: directory, partitions, batch bytes, batches/s,
seconds) drives storage alone. Commit latency runs from the scheduled time and includes up to 1 ms of
generator tick. Each range is of three 4-core virtual machines with a 6 GiB heap and ext4 without a
journal. A capped disk has 125 MiB/s and 3,000 IOPS. The figures were measured no later than `b84ea0f`.

| Load of 1 KB batches | Disk | Commit p50 | p99 |
| --- | --- | --- | --- |
| 133,000/s, 5,000 partitions, 100 s | No cap | 1.2 to 1.3 ms | 6 to 8 ms |
| 40,000/s, 5,000 partitions, 150 s | Capped | 1.0 to 1.3 ms | 19 to 24 ms |
| The same at format version 1 | Capped | 27 to 34 ms | 110 to 136 ms |
| 25,000/s, 33,000 partitions, 50 s | Capped | 1.1 to 1.4 ms | 8 to 10 ms |
| 30,000/s, 5,000 partitions with 30 KB of state each, 60 s | Capped | 1.1 to 1.3 ms | 41 to 44 ms |

The device wrote 2.8 to 3.1 bytes per byte of batches at format version 2. `ReplayBenchmark` read the first
row's 13 GB from the device at 1.7 to 2.0 GB/s, 64 to 86% of eight parallel `dd` reads. Batches of 500 KB
on 36 partitions saturate at 590 to 820 MB/s, and replay at 2.5 GB/s or more.
[Performance](#replay) has replay through Kafka consumers.

| Opening storage with an empty page cache; idle 32-core machine, three runs | Time | Extra heap |
| --- | --- | --- |
| 8.4 TB of sparse files in 5,000 partitions (`LargeDirectory`) | 1.7 to 2.1 s | 65 to 71 MB, and the index cache |
| After a crash, with 250 MB of WAL | 1.5 to 1.8 s | |

## Peer transport

On a shared 32-core AMD EPYC virtual machine that was running other work, with both ends in one
JVM. Ranges cover three runs, no later than `f9267e5`.

| Case | Result |
| --- | --- |
| 33 idle sessions, 40 ms, 1% loss, 10 minutes, one run | No session ended; 1.2% of a core per node |
| One connection, 40 ms, 1% loss, MTU 1,500 | BBR 34.2 to 34.8 MB/s; CUBIC 0.37 to 0.42 MB/s |
| Loopback, `LIVE`, 1 KiB messages | 1,240 to 1,530 MB/s; with TLS 798 to 812 |
| Loopback, `BULK`, 256 KiB messages | 1,229 to 1,440 MB/s; with TLS 935 to 1,018 |

```sh
mvn -q -Dquick test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath -pl transport
cd transport
BENCHMARK="-cp target/classes:target/test-classes:$(cat target/classpath) io.stretchlog.transport.netty.TransportBenchmark"
java $BENCHMARK stream 4 LIVE 1024 tls
# These need root.
LOSSY="unshare --net src/test/python/lossy_link.py 40 1 java -Dhost=10.9.0.2 -DbindHost=10.9.0.1"
$LOSSY $BENCHMARK idle 600
$LOSSY $BENCHMARK stream 20 LIVE 16384 tls cubic
```

## Long simulator runs

| Command | Commit | Failures |
| --- | --- | --- |
| `simulator/run-seeds 10000 2000` | `fcc819f` | None |
| `simulator/run-seeds --degraded 0 360` | `e3d3f16` | Three of `BOUNDED_WAIT`: 3.06 and 3.13 s under packet loss, and 1.04 s in another region with slow tasks |

Those runs ended at their first violation, so they can understate the waits. The simulated TCP has no fast retransmit, which overstates packet loss.

## Set-ups of the following sections

Every run uses stock Java clients with default settings, times each send from its scheduled time, and
fsyncs before it acknowledges. One setting differs in runs since `20f8f8e`: the clients have
[no JMX reporter](../docs/benchmarking.md#method). Every message is checked unless the text says otherwise. Round trips are
20, 30 and 40 ms. A figure is from one run unless it has a range. [Benchmarking](../docs/benchmarking.md) gives
the commands.

| Set-up | Hardware | Command |
| --- | --- | --- |
| **Separate** | Virtual machines: 4 cores per broker, 7 or 8 per client machine. ZGC with huge pages, 1 GiB heaps, no TLS. | `bench shard`, `bench report` |
| **One machine** | One idle 32-core virtual machine | `bench WORKLOAD` |
| **Small machine** | One 8-core virtual machine for a whole cluster and its clients | `local up`, `bench --dir` |

The separate machines' network is a software tunnel that uses more CPU than the brokers, and their hosts
took up to 1.35 cores from a broker. In one run, the same load cost 0.48 cores on one machine and 1.01 on
another. Compare only runs that share their machines. Kafka is 4.4.0 with the tuning in `harness/`.

## Targets

Rows on separate machines are from `7f80919` or `a7f2381`, or earlier. Rows marked † were measured no later than `056ada3`, before changes to placement and storage.

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| Longest acknowledgement wait in the survivors of a region loss, `dense` | 1 s | 0.47 to 0.86 s in the outage (30 runs). At the return: at most 0.77 s on separate machines (18 older runs); 0.2 to 2.3 s on one machine (12 runs) | Not at the return on one machine |
| The same, `full` | 1 s | 1.2 s at the cut, 2.0 s later in the outage, 8.3 s at the return | No |
| Longest first-delivery delay in that outage, `dense` | 10 s | At most 8.6 s (30 runs) | Yes |
| p99 acknowledgement, `small`, one machine | 55 ms | 52.7 to 53.1 ms (3 runs) | Yes |
| p99 acknowledgement, `tenth` | 55 ms; a fifth of Kafka's | 98 to 137 ms (3 runs); Kafka 401 ms at best | No |
| p99 acknowledgement, `full` | 55 ms | 172 ms | No |
| p99 delivery, `tenth` | 75 ms | 112 to 326 ms (3 runs) | No |
| Broker cores, `tenth` | A third of Kafka's | 7.1 to 7.2; Kafka 16.6 to 16.7 | No: 43% |
| Broker cores, `full` | A third of Kafka's | 71; Kafka 156 on other machines | No: 46% |
| WAN TCP bytes per payload byte, `small` with random bytes, one machine | 2.4 | 2.38 (6 runs) | Yes |
| Memory per broker at 500 replicas and `tenth`'s load, one machine, `-Xms640m -Xmx2g` | 1 GiB | 878 to 961 MiB (3 runs) | Yes |
| Memory at 5,000 replicas, small machine † | 2 GiB | 1.7 GiB | Yes |
| Three times the `tenth` rate | p99 under 150 ms | Carried on 10.2 cores, with a p99 of 448 ms; delivery p99 23 s | No |
| The same load per broker on three brokers, one machine | p99 under 150 ms | [69 ms](#higher-rates) (one run) | Yes |
| `bulk` ceiling, one machine | Twice Kafka's with fsync | [1.4 times](#higher-rates) | No |
| `bulk` ceiling, separate machines † | At least Kafka's without fsync | 141,000; Kafka 104,000 | Yes |
| Replay of history, storage alone | 80% of the disk's rate | 2.7 to 3.0 GB/s, 82 to 95% (3 runs) | Yes |
| The same through eight consumers, one machine | 80% | [73 to 74%](#replay) | No |
| Idle cores per broker with 100,000 partitions, small machine † | 0.1 | 0.05 | Yes |
| Region loss at that size | 3 s | 0.97 and 0.93 s; 1.7 and 1.6 s at the return | Yes |
| Start after a crash, 500 replicas, at most 1 GB stored † | 5 s | 2.5 to 3.5 s (3 runs) | Yes |
| Rolling restart of 90 brokers under `full` | 10 min, no failed send, no wait over 1 s | All 93 permits in 332 s, no failed send, waits up to 10.2 s | Not the wait |

[Catch-up](../docs/catch-up.md) has the figures for a returning region and backfill, and
[controller](../docs/controller.md) those for restarts on one machine.

## Region loss

Unmodified `dense`: the region fails at second 15 and returns at second 60. Waits are the survivors' longest.
No survivor's send failed in any run.

### One machine

`harness/region_loss.py --interval-s 195` on `2f7023e`, with all servers and 600 clients on the machine.
One run per row, and no run is omitted.

| Fault | Idempotence | Wait in the outage, ms | At the return, ms | Generator's longest lag, ms | First delivery, s | Excused duplicates, reorderings |
| --- | --- | --- | --- | --- | --- | --- |
| `a` cut off | On | 680 | **2,261** | 1,834 | 6.6 | None |
| `a` cut off | Off | 549 | 311 | 80 | 6.2 | None |
| `b` cut off | On | 561 | **2,015** | 1,334 | 6.2 | None |
| `b` cut off | Off | 549 | 799 | 483 | 6.5 | None |
| `c` cut off | On | 524 | **1,950** | 1,391 | 5.8 | None |
| `c` cut off | Off | 465 | 195 | 104 | 6.1 | None |
| `a` killed | On | 610 | 578 | 465 | 6.2 | None |
| `a` killed | Off | 643 | **1,302** | 1,070 | 6.2 | 111, 44 |
| `b` killed | On | 660 | **1,466** | 1,119 | 6.3 | None |
| `b` killed | Off | 561 | 418 | 342 | 5.9 | 72, 54 |
| `c` killed | On | 514 | **1,524** | 617 | 5.7 | None |
| `c` killed | Off | 494 | **1,434** | 1,145 | 6.3 | 89, 51 |

- **All 12 runs passed the checker**, each with 2.7 million messages read back from all 15,000 partitions. None had an acknowledgement while isolated.
- **Seven runs missed the 1 s target at the return.** In the same 5 s, the survivors' generator threads were 0.6 to 1.8 s late in calling `send()`, which counts as wait. They share the cores and one JVM with the returning region's clients. Contention is the likely cause, but it is not proven.
- The excused messages are the killed region's own, and were in flight when their gateway died. [No server can prevent those](../docs/clients.md#without-idempotence).
- With redeliveries after the rebalance, delivery delays reach 10.6 s.

### Separate machines

![Acknowledgement waits during a region loss](region-loss.png)

On the older `c0a5067`, three runs per row, with idempotence on in some and off in the others. 3 cores per broker, 8 per client machine, peer TLS.

| Fault | Wait in the outage, ms | At the return, ms | First delivery |
| --- | --- | --- | --- |
| `a` cut off | 668, 724, 767 | 315, 244, 219 | 8.1 s |
| `b` cut off | 536, 688, 779 | 179, 765, 289 | 8.6 s |
| `c` cut off | 512, 616, 636 | 208, 248, 204 | 6.9 s |
| `a` killed | 669, 655, 728 | 285, 297, 313 | 7.5 s |
| `b` killed | 644, 839, 857 | 264, 549, 399 | 7.5 s |
| `c` killed | 474, 816, 739 | 434, 313, 307 | 6.5 s |

Only 13 of these runs passed the checker. Two reordered 3 and 36,866 of the failed region's messages
without idempotence, which gateways now [prevent in most cases](../docs/clients.md#without-idempotence). Two counted 2 and 74
acknowledgements while isolated, which an offset between the machines' clocks would explain: on one clock, 30 cuts
had none. Two read-backs did not finish, one of them in a failed run.

### Packet loss

Ten minutes with 1% of the packets between regions dropped, on 15,000 partitions. No run had an election,
an ended peer session or a failed send.

| Load | Set-up | Packets dropped | Longest wait | Checker |
| --- | --- | --- | --- | --- |
| `dense` | Separate, nftables, before `c0a5067` | 229,247 | 347 ms | The read-back did not finish |
| 1,200 messages/s, 30 producers, 15 groups | Five cores, `harness/compare.py`, `b681a84` | 38,139 | 464 ms | Passed |
| The same | `2f7023e` | 38,341 | 501 ms | Passed |

## Degraded brokers

`tenth` on separate machines with `harness/cluster.py`, release 0.2.0 (no later than `3ea522e`), 2 GiB heaps and peer TLS. One run, in which each fault lasted 20 s.
Waits include the 25 to 35 s after the fault. All 11.4 million messages passed the checker, and no send failed.

| Fault of one broker | Longest wait in the other regions (target 1 s) | In its region (target 3 s) |
| --- | --- | --- |
| Silent | **2.3 s** | 2.6 s |
| 300 ms per disk write | **1.07 s** | 1.7 s |
| Paused for 300 of every 400 ms | 0.53 s | **3.6 s** |
| 20% of the CPU time that it needs | 0.62 s | **6.1 s** |

The longest first delivery took 9.0 s (target 5 s). Before the faults, the worst region's median per-second p99 was 77 ms.

## Full size

![Acknowledgement waits at full size](full-size.png)

`full` on `a7f2381`: 45 s of warm-up, then 390 s with a 20 s cut of region `a` and a rolling restart. The
last permit came 4 s after the load ended. No send failed. **The checker's verdict is `INCOMPLETE`:** the
run was stopped after it had read back 10,768 of the 15,000 partitions. Their 123 million messages and 494
million deliveries had no violation.

| Phase | Regions | Ack p50 / p99 / longest, worst region |
| --- | --- | --- |
| Before any fault (16 s) | All | 68 ms / 172 ms / 0.5 s |
| The cut | `b`, `c` | 74 ms / 524 ms / 1.2 s |
| The rest of the outage | `b`, `c` | 77 ms / 428 ms / 2.0 s |
| The return | `b`, `c` | 79 ms / 4.2 s / 8.3 s |
| Rolling restart | All | 74 ms / 442 ms / 10.2 s |

The longest first-delivery delay between `b` and `c`, over the whole run, was 14.3 s. At the return and
in the restart, 95% and 84% of the requests that took a broker over 1 s were on one triple of brokers, with
a starved or lossy machine. One such triple delays every producer that writes to it. Region `a`'s producers
did not move to the survivors, so these carried two thirds of the rate during the outage.

## Steady state

![p99 acknowledgement per second under tenth](steady-state.png)

`tenth` on one set of separate machines, in turn, with 50 s of warm-up and 25 s measured.

| System | Broker cores | Ack p50, worst region | p99 |
| --- | --- | --- | --- |
| Stretchlog `7f80919`, three seeds | 7.2, 7.2, 7.1 | 53, 55, 54 ms | 137, 98, 100 ms |
| With `controller.leader_region=a` | 6.4 | 47 ms | 80 ms |
| The baseline, `977a923` | 8.8 | 64 ms | 147 ms |
| Kafka without fsync, 3 GiB heaps | 16.7, 16.6 | 580, 573 ms | 1,030, 1,292 ms |

The first Kafka run's read-back did not finish. On other machines Kafka had a p99 of 401 ms, and the targets
are judged against that. Peer TLS cost at most 8% of the CPU in an earlier comparison across machines.
Client TLS has not been measured.

**What limits it.** System calls, wake-ups, fsyncs and copies alone come to an estimated 2.7 cores. About
half of a broker's time is in the kernel, and no method of the event loop has more than 2%. The hosts
decide much of the tail: in one run the brokers' own p99 was 50 ms on a machine that lost no CPU time, and
88 ms on one that lost 0.47 cores. The client adds 5 ms of linger and a round trip of 5 to 9 ms (p99).

| Setting | Effect |
| --- | --- |
| `controller.leader_region` | Avoids the longest link. When that region fails, all partitions elect: 0.9 to 1.0 s at 500 replicas per broker, and 1.2 to 3.3 s at 5,000. |
| `transport.poll_interval_micros` | 2,000 instead of 1,000 saved 1 to 12% of the CPU and added 3 ms of p99. |
| `kafka.fetch_interval_micros` | Longer means fewer Fetch requests and later delivery. |

## Bursts

On the small machine, with nine brokers and 15,000 partitions, no later than `056ada3`.

| Operation | Time |
| --- | --- |
| Creating all partitions | 2.9 to 6.6 s |
| Metadata of all topics | 4 ms (median) |
| 15,000 producers connect at once | 2.3 to 5.8 s |
| 600 groups of three form at once; the clients saturate the machine | 18 to 24 s |
| `commitSync` from 1,200 consumers | 68 to 279 ms (median), measured without the 10 ms that each commit waits in 0.2.1 |
| `status`, `topic list` and similar commands | 0.9 to 1.3 s |

## Higher rates

One machine, three brokers on one disk, no TLS, 3 GiB heaps, 8 s of warm-up and 10 s measured. The systems
alternated. Every run passed the checker, and Stretchlog changed no leader.

```sh
harness/compare.py workloads/bulk.properties stretchlog-plaintext kafka-fsync --repeats 3 \
    --set rate=300000 --set warmup.s=8 --set duration.s=10 --set drain.timeout.s=30
```

| `bulk` above its ceiling | Thousands of messages/s | Server cores | Disk writes, MB/s | Failed sends |
| --- | --- | --- | --- | --- |
| Stretchlog `14e0798` | 249, 242, 272 | 3.7, 3.4, 3.7 | 1,628, 1,584, 1,781 | 0, 0, 0 |
| Kafka with fsync | 157, 174, 191 | 8.0, 4.9, 5.5 | 539, 595, 648 | 92,252, 1,844, 0 |

**The disk limits it.** Three replicas each write a byte to the WAL and to a segment, 6.5 KB per message in
all, and `dd` writes 1.4 to 1.8 GB/s on such a machine. The ceiling with a disk per broker is not measured on
this version.

At three times `tenth`'s load per broker (`brokers.per.region=1`, `topics=5`, `producers=100`, `groups=20`,
`rate=40000`; 25 s of warm-up and 15 s measured), one run on one machine had a p99 of 69 ms to the
acknowledgement and 87 ms to delivery, on 3.3 server cores, no later than `4674d64`.

## Overloaded links

[Traffic priorities](earlier-measurements.md#traffic-priorities) has the figures for a returning region and a burst. Equal shares of an
overloaded link are tested in simulation. A gateway always admits one request at a time, so very large requests get more.

## Replay

`WRITE_SECONDS=12 harness/replay 1 4 8` reads 2.5 GB of `bulk` history in 36 partitions from one broker's
disk, with default consumers that check every record. One machine, `14e0798`.

| Consumers | MB/s | Share of eight parallel direct `dd` reads |
| --- | --- | --- |
| 1 | 566 | 24% |
| 4 | 1,458, 1,477, 1,549 | 55, 60, 68% |
| 8 | 1,629, 1,638, 1,702 | 73, 74, 73% |

A default Java consumer receives through a 64 KiB socket buffer, and alternates between receiving and
processing, which holds it to about 570 MB/s. The broker's event loop spends about 0.55 s per GB on copies and
sends, which would allow 1.8 GB/s. The broker reads a session's next response ahead. That takes a consumer of
one partition from 230 to 410 MB/s, and cost eight consumers of 36 partitions 6% (medians of three
alternating runs on five cores of a busy machine).
