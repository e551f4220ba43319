# Using several cores in one broker

**Problem.** One loop does all of a broker's work, and `triple` asks for 133,000 messages/s per broker. A profile at
50,000/s on a busy machine gave the loop 15 µs per message, where the target allows 7.5. It was flat: applying entries
20%, reading peers' batches 20%, Fetch 12%, Produce 7%, and peer sockets with TLS 9%.

## Sockets on their own threads

`kafka.network_threads` existed, but each response woke its thread. Those threads now poll once per
`transport.poll_interval_micros`. `transport.live_thread` moves the replication sockets, their TLS and frame checksums.
Three smaller changes came with them: the tail cache's batch limit grows with the heap (32,768 batches are 0.25 s at
this rate), small entry rings no longer shrink, and an unchanged producer slot is not stored again. **Their gains were
not measured separately.** Client TLS handshakes also left the loop; that is unmeasured.

`triple` at 133,000/s offered, light clients, peer TLS, one idle 32-core machine, data on tmpfs, alternating:

| | Acknowledged/s | Server cores | µs per message |
| --- | --- | --- | --- |
| One loop | 101,701; 94,799; 95,545 | 4.74; 4.57; 4.53 | 47; 48; 47 |
| Two network threads and the live thread | 113,531; 109,617; 107,711 | 6.69; 6.65; 6.44 | 59; 61; 60 |

Every run passed the checker, and every run was overloaded (p99 of 16 to 25 s). The threads buy 15% of rate for 27%
more CPU per message, so they stay off by default. The load generators' twelve threads were saturated too, so these
are lower bounds.

## Separate machines saturate their network first

Three 8-core brokers acknowledged 57,000 and 63,000/s of 80,000 offered, with the loop 47 and 48% busy.

- **Wrong guess: the Produce window.** Eight times the window gave 63,800/s of 133,000, and raised the time in the broker from 0.15
  to 0.96 s. Storage pressure then reached 1 on a disk that was 29% busy, which is unexplained.
- Plain TCP from each broker's machine to its two peers and its client machine carried 141, 167 and 436 MB/s. At a
  fan-out of 4 a broker sends about 2.2 MB/s per 1,000 messages/s, so the slowest allows 64,000/s. Its replication
  connections retransmitted 3 and 8% of their bytes.

## Several loops in a broker, or several brokers in a JVM

The second is a prototype of 37 lines: commit `2db31f2e`, removed by the next. `BROKERS_SHARE_JVM=1` makes that commit's harness use
it. The first is described in [client loops](client-loops.md), [replica loops](replica-loops.md) and [storage](storage-loops.md).

`harness/capacity.py` on `2db31f2e` with the limit of `broker.replica_loops` raised, on an otherwise idle 32-core machine: tmpfs, peer TLS,
6 GiB and 8 cores per region, 15 s of warm-up, 3 s measured per step. **One run each**; all passed the checker, without an election.

| Acknowledgement p50 / p99 in ms | 40,000/s | 70,000 | 100,000 | 133,000 | Batches/s at 133,000 | µs per message there |
| --- | --- | --- | --- | --- | --- | --- |
| Four brokers per JVM, each topic on one, G1 | 47 / 76 | 49 / 82 | 52 / 94 | 68 / 134 | 126,195 | 108 |
| Three client and three replica loops, G1 | 49 / 78 | 53 / 106 | 59 / 115 | 81 / 176 | 125,031 | 107 |
| The same with ZGC, on a contended host | 56 / 76 | 71 / 116 | 96 / 174 | 297 / 2,671 | 99,316 | 122 |
| Kafka, G1, no fsync, no TLS | 958 / 1,221 | 1,302 / 1,556 | | | | |

**The loops did not beat the prototype.** They cost the same CPU, and their p99 is 20 to 40 ms higher from 70,000/s on. They stay, because they keep one
id, one port, one WAL and one failure domain, and because they have headroom: the busiest loop took 0.58 cores, against the
prototype's 0.83. The design's estimate of 129 µs was too high.

| Cores per broker at 133,000/s, G1 | Client loops | Replica loops | Core loop | Collector | Segment threads | WAL thread | Compiler |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Loops | 1.36 | 1.32 | 0.60 | 0.64 | 0.43 | 0.17 | 0.14 |
| Prototype | | | 3.15 | 0.68 | 0.52 | 0.22 | 0.10 |

No thread is saturated, so the tail is not queueing for CPU. Untested suspects: collector pauses, the hand-offs' poll intervals,
and the Produce window, of which the prototype has four.

**Wrong guess:** WAL writes would need pacing once three loops flush independently. The WAL thread took less than the prototype's four, so none was built.

## The collector, with six loops

The same method on `a2ed29f6`, alternating, with three steps. That commit also compresses the peer links.

| Run | Seconds that the virtual CPUs waited for the host | p99 at 70,000/s | 100,000 | 133,000 | µs per message there |
| --- | --- | --- | --- | --- | --- |
| ZGC | 4 | Stopped after 70 s, without a result | | | |
| G1 | 38 | 215 | 197 | 795 | 119 |
| ZGC | 9 | 84 | 86 | 139 | 111 |
| G1 | 18 | 101 | 211 | 217 | 109 |
| ZGC | 15 | 79 | 91 | 150 | 113 |
| G1 | 1 | 88 | 101 | 121 | 107 |

ZGC held 100,000/s in both completed runs, as the prototype did with G1, so it stays. G1's p99 follows the host's contention, and its
best run was the best at 133,000/s. The first runs on a fresh machine were the worst in both series, and in those with a result the segment thread took three times the
CPU; the first touch of tmpfs pages is the likely cause. The ZGC row of the previous table is such a run.

## Defaults

[A later profile](capacity-profile.md#changes) lowered these defaults. At first a broker derived both counts from its processors: three eighths of them each, at most 4, and none below three processors. At 133,000/s the two roles
took the same CPU time (1.6 cores each), and the core loop 0.62, so it would be saturated before a fifth loop of each is needed. **Only 8 cores were measured.**

The runs below held one rate for 10 s after 15 s of warm-up, on 8 cores per broker and tmpfs. One run each, in this order, on one machine; all passed
the checker. They ran `7da2b272` with the defaults and a thread that pinged each loop every 5 ms, and sampled its stack if it was 10 ms late.

| Change | Messages/s | p50 / p99, ms | µs per message | Seconds that the virtual CPUs waited for the host |
| --- | --- | --- | --- | --- |
| None: 3 + 3 loops, ZGC | 100,000 | 58 / 96 | 136 | 16 |
| None | 133,000 | 68 / 168 | 116 | 1 |
| A Produce window of 8 MiB, as in all later rows | 133,000 | 67 / 123 | 112 | 3 |
| G1 | 133,000 | 77 / 164 | 111 | 8 |
| Polls every 2 ms, and deferred completions | 133,000 | 90 / 187 | 113 | 22 |
| 2 + 2 loops, and deferred completions | 133,000 | 142 / 330 | 99 | 98 |

- **The window was the largest part of the tail.** A gateway has 2.5 MB in flight at that rate. Above its initial 2 MiB the window decayed until requests waited again,
  so every burst queued. A larger initial window would also lengthen the queue of an overloaded link. So it now decays only to 2.5 times the bytes
  in flight. In `WindowSizerTest` a burst waited 19 ms before, and does not wait now.
- **ZGC stays.** G1 paused each broker twice a second, for 26 ms on average. With ZGC, the seven loops of three brokers were late by over 10 ms only 5 to 29 times in 10 s.
- In the third row, 10 of the 13 stack samples were the core loop's checkpoint slice, which serialized all offsets shards at once, for up to 26 ms. Its slices now have 6 groups.
- The last two rows are confounded by the host.

**The gains of the two changes were not measured on real processes.** A second series, on `f49bd8d0`, was to do that, and to compare BBR with Reno, polls every 0.4 ms,
4 + 4 loops and `transport.live_thread`. In seven of its eight runs the virtual CPUs waited 48 to 147 s for the host, and all eight began with a backlog of 12 to 32 s, which only one had
drained before the measurement (Reno: 72 / 150 ms, 103 µs). The others had a p99 of 1.9 to 17 s, without an election or a failed send. The defaults' run with little waiting
had 112 to 127 ms in its last four seconds. Whether the host alone explains the backlog is not known.

**Wrong method:** both series started cold at the full rate. Raise the rate in steps.

Still untested: BBR paces a connection near its mean rate, so the burst after a stall may drain slowly. And a producer's five requests in flight allow about 85 a second at this latency, against a demand of 80.

## The collector, with one loop

Same commit and method, but two clusters at once on 16 cores each, with the halves swapped in the second run.

| p99 in ms; µs per message | 20,000/s | 30,000 | 40,000 |
| --- | --- | --- | --- |
| ZGC | 84, 105; 177, 182 | 371, 274; 180, 123 | 262, 274; 113, 109 |
| G1 | 82, 69; 186, 163 | 167, 118; 148, 122 | 248, 215; 124, 105 |

G1 has the lower p99 near the loop's limit, and no clear difference in CPU. The heaps are not equal: this machine gives huge pages to G1's anonymous memory,
and not to ZGC's shared memory. The default is unchanged, because ZGC had the lower p99 [at low load](broker-memory.md#g1-against-zgc).

## Cost reductions

In a profile of two replica loops on a busy machine, the search of all partitions for each Raft message's abandonment check had 32 of 587 samples.
The metadata image now indexes the recovered groups, which are normally none (`272e5174`). Unlike a cache per loop, that needs no invalidation and
no lock. **Its gain was not timed.** The next largest were `ProducerTable.admitBatch` (23 samples) and `EntryRing` (25); neither was changed.
