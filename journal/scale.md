# Scale: churn, start-up, idle partitions and bursts

Unless stated otherwise, each figure comes from a whole `stretchlog local` cluster (20, 30 and 40 ms,
peer TLS) and its clients on **one 8-core virtual machine** (AMD EPYC, ext4). Its cores are slow: the
JVM needs 0.7 s for `stretchlog --version`. Up to 17 JVMs share them, so bursts measure CPU shortage
as much as the design. Old and new builds ran one after the other, not alternately, except where noted.

## Churn

| Run | Load | Tasks completed (a, b, c) | Result |
| --- | --- | --- | --- |
| 30 minutes with permits, 9 brokers, on a shared 32-core machine that was 87% busy | 1,500 messages/s, 300 partitions, 6 groups | 59, 59, 59; 28 with an empty disk | `PASS` on 2,707,415 messages, no failed send. No misplaced or leaderless partition in 29 status samples, and no drift at the end. Longest ack wait 2.3 s, delivery delay 5.5 s. |
| 200 s, region c ignores permits; machine 93% busy | The same | 13, 10, 30 | `PASS` on 307,551 messages, no failed send. Longest ack wait 18.9 s. |

The 30-minute run used a build without the changes below. Churn restarts and reschedules brokers, with and without their disks, and restarts controllers. With
permits ignored in c, `permit list` showed the requests of a and b waiting, blocked by nodes of c. A
permit that is already granted cannot stop c, so two regions are sometimes down and writes wait.

The first run with ignored permits ended `INCOMPLETE`, and checked nothing. The defect was in the load
generator: its checker clients are created last, from the bootstrap addresses of the start, and every
broker of c had been rescheduled by then. It now asks for the addresses for each client. The 30-minute
run had started before that fix, so a TCP forwarder on the old addresses served its bootstrap.

## Three rolling restarts at once

The three `supervisor rolling-restart` commands start in the same second, with `max.wait.ms=1000`.

| Cluster and load | Machine busy | All done | Longest ack wait | Longest delivery delay |
| --- | --- | --- | --- | --- |
| 9 brokers, 2,000 messages/s, before the fixes below | 97% | not in 120 s | 5.6 s | 34.7 s |
| 6 brokers on the C1 compiler alone, 600 messages/s, 3 runs | 35 to 51% | 34 to 40 s | 548, 406, 364 ms | **1,285**, 707, 606 ms |
| The same with the jitter fix, 5 runs on three machines | 52 to 70% (one not recorded) | 44 to 68 s | 386 to 454 ms | **1,166, 1,026, 1,010**, 823, **1,490** ms |
| 9 brokers, 2,000 messages/s, with the fixes | 96% | 130 s, longer than the load | **3.5 s** | **21.6 s** |

No send failed in any run. With CPU to spare, producers meet the 1 s target, and consumers
missed it in five of eight runs. In the run whose timeline was compared with the logs, every slow
second was one in which a restarted broker began to serve, not a drain. Consumers then return to a new
JVM that reads its gap from another region. Keeping them away until the gaps are filled was not tried.

## Backfill under jitter

The 34.7 s above were a consumer inside a gap: 20 s of writes took 36 s to copy. On the same saturated
machine, a region with empty disks regained only 1.5 partitions a second. Both suggested a transfer
window at its minimum. A busy CPU delays each slice like jitter does, and a small window has one
sample per round, so the round's minimum filters nothing and the window stays small.

`SharedLinkSimulation` reproduces it: 400 Mbit/s, 40 ms, 3 receivers, one seed, the first 20 s. The
jitter is uniform, per direction.

| Variant | Spare used at 6 / 10 / 20 ms of jitter | Live p99 rise without jitter, 30 receivers, 100 Mbit/s |
| --- | --- | --- |
| Before | 34% / 2% / 1% | 23.9 ms |
| Shrink only after 8 samples | 34% / 3% / 1% | 24.1 ms |
| And allow twice the round's scatter (mean minus minimum) above the target | 83% / 83% / 80% | 38.8 ms |
| The same, smoothed and capped by the current round | 77% / 73% / 57% | 24.1 ms |
| **The same, rising by 1/8 and falling by 1/2 per round** | 73% / 70% / 44% | 24.1 ms |

Wrong guess: that more samples would be enough. The unsmoothed scatter mistakes the queue that slow
start builds for noise. The last variant has the smallest p99 rise under jitter (2 to 5 ms). On the
saturated machine the delivery delay fell only from 34.7 to 21.6 s (one run each), so jitter is not the
whole cause there. The window also halves when WAL writes complete late, which a busy CPU causes too.

## Start after a crash

One broker per region, 8,000 messages/s of 1 KB, 1.4 GiB heaps. SIGKILL, a pause of 10 s, then a start;
three times. Times count from the process start.

| Replicas | Build | Serves clients | All gaps filled | WAL health check failed |
| --- | --- | --- | --- | --- |
| 500 | Before, no class archive | 4.3 to 5.0 s | 12 to 18 s | 0 of 3 |
| 500 | After | 2.5 to 3.5 s | 9 to 13 s | 0 of 3 |
| 5,000 | Before, no class archive | 6.4 to 7.4 s | over 20 s | 3 of 3 |
| 5,000 | After | 5.0 to 6.3 s | 18 s once, over 20 s twice | 0 of 3 |

The brokers stored at most 1 GB. Recovery reads no segment, but a large store was not tried. "After"
has the next two changes, but not the one for jitter.

**Held WAL.** A snapshot record waits for its group's segments. These syncs were serial, and the
newest went first, so the oldest record, which holds all others, finished last. They now run oldest
first, 256 files per transaction on 16 threads. Checkpoints still sync serially, to leave the device
to the WAL. The wait was [removed later](bugs/snapshot-without-sync.md).

**Class loading** was most of a start. The class data archive was trained on `check-config`; it is now
trained on a small cluster in one JVM (`StartupTraining`). An idle broker with 500 replicas, three
alternating runs each:

| Archive | Serves clients after |
| --- | --- |
| None | 3.42 to 3.57 s |
| Trained on `check-config` | 3.12 to 3.30 s |
| **Trained on a broker** | 1.99 to 2.22 s |
| JDK 25 AOT cache, trained on a broker | 1.78 to 1.91 s |

The AOT cache takes 11 s more to create for 0.3 s, so it is not used. Training adds about 10 s to each
build of a checkout, and `local up` with 9 brokers went from 27 to 29 s (no archive) to 15 s. Release
archives and images have no class archive. The first trainer crashed the JVM in three of four runs,
because its servers still ran while the archive was written; it now closes them.

**A returning region.** With 5,000 replicas per broker and 6,000
messages/s, region a was killed, started 13 s later, and c was isolated 11 s after that command, when
a's broker had run for at most 11 s. Region b's longest wait was then 0.9 to 1.1 s in three runs, which is
the usual failover. So a counted in every quorum within 11 s; the 10 s target was not resolved.

**Memory.** Resident sizes under that load, with a 1.4 GiB heap limit: 0.5 to 1.0 GiB at 500 replicas,
and 0.8 to 1.7 GiB at 5,000. The largest are those of the brokers that buffer for a dead peer.

## 100,000 idle partitions on 9 brokers

| | Before | After |
| --- | --- | --- |
| Cores per broker (9 brokers; one 20 s and two 30 s windows) | 0.135 to 0.154 | 0.044 to 0.052 |
| Of which the event loop | 0.097 to 0.106 | 0.022 to 0.025 |
| Of which heartbeats, not changed here | 0.024 | 0.013 |
| Resident memory per broker (33,000 replicas; 112 MiB of live heap) | 647 to 686 MiB | 628 to 673 MiB |

The profile gave 39% to `GroupScanner` and 13% to the host's tick, mostly cache misses on replicas with
nothing to do. `ActiveReplicas` now lists the replicas that have changed, and both visit only those.
The scanner still examines every group after a metadata change and every 30 s. Skipping the scan when
nothing at all has changed would have been simpler, but one busy partition would defeat it.

The controller leader uses 0.17 to 0.24 cores, half of it in `Rebalancer`, which visits every partition
every 2 s. That is not fixed.

Region loss, as the longest ack wait of 300 messages/s on 300 more partitions: **4.3 s** the first time,
then 1.9 and 1.9 s, with 33,450 elections each. The first misses the 3 s target. Its election code was
probably not compiled yet; this was not profiled. After a heal, all partitions were in sync in 4 s.

## Bursts

Nine brokers, 150 topics of 100 partitions. Two cluster starts; the clients share the eight cores.

| Operation | Time |
| --- | --- |
| `CreateTopics` for 15,000 partitions: response | 4.8 and 6.6 s on new JVMs, then 2.9 to 3.4 s (4 runs) |
| The same, until every partition answers `ListOffsets` | 8.2 and 9.5 s, then 4.5 to 5.5 s |
| `DeleteTopics` for them | 1.2 to 2.1 s |
| Metadata of all topics (635 KB), 100 calls | median 4.2 ms, longest 240 to 257 ms |
| Metadata of one topic | median 1.0 ms |
| 15,000 sockets at once: connect, `ApiVersions`, `Metadata`, `InitProducerId` | all done in 5.2 and 5.8 s, then 2.3 to 3.2 s; no error, distinct ids |
| 600 groups of 3 new Java consumers, classic protocol: all assigned | 17.8 and 19.8 s (median group 12 to 13 s) |
| The same, consumer protocol | 18.5 and 23.5 s |
| One member of each group leaves: all reassigned, classic / consumer | 5.8 and 7.0 s / 3.1 and 4.4 s |
| `commitSync` of 50 partitions from 1,200 consumers, 1,200 to 2,100 a second, classic | median 150 and 279 ms, p99 1.0 to 1.2 s, longest 4.5 s |
| The same, consumer protocol | median 68 and 80 ms, p99 269 and 609 ms |

The group rows are upper bounds: with 1,800 consumers the machine had a load average of 200. They were
not profiled. The fastest commits took 23 to 29 ms.

| Command, with 15,000 partitions; three runs | No class archive | With it |
| --- | --- | --- |
| `--version`, `check-config` | 0.7 to 1.0 s | 0.6 to 0.7 s |
| `local info`, `supervisor status` | 1.0 to 1.3 s | 0.7 to 1.0 s |
| `status`; `list` of topics, brokers, permits and moves; `topic describe` | 1.4 to 1.7 s | 0.9 to 1.3 s |
| `topic alter`, `topic delete` | 1.6 to 1.9 s | 1.0 to 1.3 s |
| `topic create`, 100 partitions | 2.8 to 3.1 s | 2.0 to 2.3 s |
| `broker restart` | 9.4 to 11.3 s | 7.8 to 8.7 s |
| `rolling-restart`, one run | 83 s | 78 s |
| `local up` of the stopped cluster, one run | 24 s | 29 s |

## Operations under load

Each ran once or twice, while the checker verified 1,000 or 2,000 messages/s; both runs passed.

| Operation | Result |
| --- | --- |
| `broker decommission` of 416 replicas, `broker recommission` | 35 s on a saturated machine; active again |
| `move cancel` of a move that an isolated region blocks | The move is gone. Cancelling a finished move is an error that says so. |
| `permit withdraw` of a waiting restart | The node keeps running, and `broker restart` exits with 1 |
| `supervisor upgrade --lib` | All four nodes run from the new directory after 41 s. A missing directory is refused. |
| A region's brokers and controller on empty directories | 649 partitions in sync 15 s after `start-region` returned |
