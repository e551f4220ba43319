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
[Performance](../docs/performance.md#replay) has replay through Kafka consumers.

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
