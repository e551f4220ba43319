# CPU per message

**Problem.** On separate virtual machines `tenth` took 8.8 server cores, against Kafka's 17.2 and a
target of 5.7. The core loop took 5.8. Its profile was 22% system calls and otherwise flat, with the
samples on first loads of fields: cache misses.

## Roofline

One message is 1 Produce request, 3 entries, 2 WAN copies and 4 deliveries. The table is an estimate
for one broker at `tenth` (4,400 messages, 13,300 entries and 17,800 deliveries per second; six peers;
one poll per millisecond). Counts follow from the design; costs are rounded from the profile.

| Work | Per second | Cost each | Cores |
| --- | --- | --- | --- |
| Produce: one `recv`, one `send`, two packets | 4,400 | 10 µs | 0.044 |
| Fetch: the same, for 60 paced sessions | 3,750 | 10 µs | 0.038 |
| Peer packets: one `send` and one `recv` per peer and poll | 6,000 | 8 µs | 0.048 |
| Synchronous WAL write (the fsync), with two thread wake-ups | 1,000 | 110 µs | 0.11 |
| Polls, each with a wake-up | 1,000 | 20 µs | 0.02 |
| Segment writes and syncs | 14 MB | | 0.035 |
| Copies and checksums in user space, about 10 per entry | 150 MB | 5 GB/s | 0.03 |
| **Floor with no Raft or protocol logic at all** | | | **0.325** |

That is 2.9 cores for nine brokers, or 73 µs per message: about 220,000 cycles at 3 GHz. The target
allows 143 µs and we began at 220 µs. So the logic and the collector would have to shrink from 147 to
70 µs. They did not: **the target is missed.**

## Method

One otherwise idle 32-core AMD EPYC virtual machine, a local cluster with peer TLS, old and new commit
alternately, three runs each, every message checked. "Cores" covers all server processes. Warm-up was
20 to 33 s, so the JIT compiler is still in every figure (6% of the samples). On loopback a `send`
also pays for delivery, which inflates system calls.

## Change 1: touch fewer objects per entry

Commit da8432e against b91bbc1. Three brokers with `tenth`'s load each (`topics=5`, `producers=100`,
`rate=13300`, `groups=20`), ZGC, 1 GiB heaps, with a profiler attached to both.

| | Before | After |
| --- | --- | --- |
| Server cores | 3.77, 2.97, 2.87 | 2.80, 2.80, 2.66 |
| Core loop samples | 5,667, 5,378, 5,355 | 4,883, 5,143, 4,823 |
| Young collection samples | 680, 375, 303 | 162, 147, 141 |
| p99 acknowledgement, ms | 63.6, 59.1, 58.4 | 58.2, 60.5, 58.9 |

The medians differ by 6%. One run of each on separate machines gave 8.8 and 8.2 cores. The parts were
not timed separately; these shares of the core loop come from one profile of each commit.

| Part | Frames | Before | After |
| --- | --- | --- | --- |
| The tail cache is a list of 16-batch chunks per log. A read at the end no longer searches cold objects, and eviction unlinks a chunk. | `TailCache` | 6.9% | under 1% |
| The tail cache holds at most 32,768 batches: 2.5 s instead of 10 s. | Young collections | 375 samples | 147 |
| Groups share equal configurations and replica ids (`Interner`); the last configuration and term are fields. | `getConfiguration`, `ReplicaId.equals` | 2.0% | 0.8% |
| The last segment and block are fields; a flag replaces a set insertion. | `SegmentedLog.addBatch` | 3.0% | 2.5% |
| Retained entries are dropped in ranges of up to 400 ms. | `EntryRing`, `RetainedEntries` | about 2% | about 1.5% |

The last two are within the profile's noise. The smaller cache has a cost: a consumer that is more
than 2.5 s behind reads segment files.

**Wrong guess.** Most of the flat profile was expected to go with the hash lookups and configuration
scans that it named. That profile lacked `-XX:+DebugNonSafepoints`, so a miss was charged to a nearby
frame. A removed miss also often reappears at the next load of the same object.

## Change 2: finished disk I/O waits for the next poll

The loop wakes twice per interval, for the poll and for the WAL, and each pass sends to the peers.
`transport.defer_completions=true` merges the passes. Six brokers, 26,600 messages/s, ZGC:

| | Off | On |
| --- | --- | --- |
| Server cores | 4.81, 5.66, 5.88 | 5.37, 5.22, 5.38 |
| p50 acknowledgement, ms | 70.3, 48.3, 47.6 | 51.6, 50.3, 49.2 |

The host was contended, worst in the first run, where starvation enlarged the batches; no p99 of this
series means anything. The other runs suggest 5 to 9% fewer cores for 2 ms, but the ranges overlap.
The switch is off, because p99 has no 2 ms to spare. Turn it on where cores matter more.

## In total

`small` with `warmup.s=20` and `duration.s=10`, nine brokers. The difference includes the pacing of
polls and fetches ([batching](batching.md)), which is probably most of it.

| | Tag `baseline` | 5dea10f, G1 | 5dea10f, ZGC |
| --- | --- | --- | --- |
| Server cores | 7.51, 7.16, 7.35 | 5.68, 5.73, 6.04 | 7.16, 5.87, 5.75 |
| Load generator cores | 8.06, 7.27, 7.64 | 6.59, 6.52, 6.83 | 6.93, 6.63, 6.52 |
| p50 acknowledgement, ms | 44.2, 41.2, 42.8 | 43.5, 42.1, 42.2 | 45.1, 43.0, 42.4 |
| p99 acknowledgement, ms | 63.8, 61.0, 57.1 | 55.7, 54.9, 56.0 | 56.3, 53.9, 54.7 |
| Server RSS, GiB | 6.15, 6.35, 6.20 | 5.98, 5.93, 5.87 | 9.94, 9.67, 9.94 |

Supervised nodes keep G1: at this load ZGC gains about 1 ms of p99 and takes two thirds more memory.

## Second attempt: method

After change 1 the core loop had 62 to 69% of a broker's samples, the WAL thread 11 to 15%, the segment
thread 8 to 10% and the JIT compiler up to 10%. Three brokers with `tenth`'s load each ran on one
8-core virtual machine. Stock clients do not fit beside them, so a throw-away **stand-in** sent the same
requests from one thread. It has no linger and no in-flight limit, and checks only error codes. It served
to attribute costs; the totals come from stock clients with every message checked.

The same build took 0.50 to 0.69 cores per broker depending on the host's other tenants. So compare
one thread against another that the change did not touch, here the WAL thread.

## Change 3: a class load deoptimized the hot path

Some runs had 0.1 cores of JIT compiler and twice the p99, long after warm-up. **Wrong guess:** uncommon
traps; `PerMethodTrapLimit=0` changed nothing. `-Xlog:class+load,jit+compilation=debug` showed 98 methods
invalidated by the load of `ConfinedSession`. The first scrub, 60 s after the start, calls
`Arena.ofConfined`. That is just when `tenth` starts to measure. The class now loads at start-up
(12478b9). Two runs each, in the 15 s around that moment:

| | Before | After |
| --- | --- | --- |
| Compiler cores | 0.114, 0.094 | 0.042, 0.034 |
| p99 in region `c`, ms | 107, 71 | 48.5, 46.0 |

This removes a one-time stall. It makes a benchmark cheaper, but not a broker that has run for an hour.
So does **less inlining** (b5049f9): the compiler's time during warm-up fell from 5.3 to 3.0 s and, on
another machine, from 8.6 to 4.4 s. The loop took 0.366 cores against 0.360, and 0.632 against 0.643.

## Change 4: direct segment writes and paced checkpoints

Segment writes were below the 256 KiB at which they bypassed the page cache, and 5% of all samples were
the kernel preparing new pages. That is dearer on these virtual machines, whose host supplies memory on
first touch, than on hardware. The threshold is now 32 KiB. A checkpoint also captured and synced 500
groups in one burst; it now runs in 24 slices over half of the interval (e323dc4).

| | Before | After |
| --- | --- | --- |
| Segment thread, cores | 0.108, 0.118, 0.105 | 0.066, 0.076, 0.056 |
| WAL thread, for scale | 0.116, 0.130, 0.108 | 0.109, 0.127, 0.082 |
| p99 in region `c`, ms | 47.2, 49.6, 46.3 | 46.0, 48.1, 46.2 |

The CPU gain is the threshold's: with pacing alone the thread took 0.101 against 0.056. The p99 ranges
overlap. The costs: a consumer behind the memory tail reads the device, and a crash can leave 1.5
instead of about 1.1 times `checkpointWalBytes` to replay.

## Change 5: no generated classes for frequent peer messages

Each append built, sized and parsed six nested Protobuf objects, and the parser copied each batch into
a new array. Raft messages and forwards are now values without tags (de3c94b). In profiles from separate
machines, encoding and decoding fell from about 4.5% of the samples to about 2%. TCP payload per payload
byte fell from 2.31 to 2.32 to 2.29. **The CPU gain did not show in timings:** the loop took 4.8, 4.8
and 5.4 times the WAL thread before, and 5.1 and 5.2 times after.

## Change 6: fewer objects again

The producer and origin tables no longer relink an LRU list per batch, and pending writes are a flat
array (354f4a8): 4.8 and 4.7 times the WAL thread, which is within the noise. `ProducerTable` fell from
1.8 to 1.2% of the samples. A cursor at the end of its partition skips the empty read after each
delivery (6943ae3); that was not timed alone.

## Changes 3 to 6 together

Stock clients on the 32-core machine, three brokers with `tenth`'s load each, ZGC, no TLS, 40 s of
warm-up and 30 s measured. Cores include controllers and supervisors. The later commit also has the
[larger maximum heap](broker-memory.md) and unrelated work.

| | 3aec9d3 | 2a138a5 |
| --- | --- | --- |
| Server cores | 2.71, 2.60, 2.61 | 2.25, 2.38, 2.46 |
| p99 acknowledgement, ms | 147 (contended host), 59.1, 58.4 | 56.8, 57.2, 57.4 |
| p99.9, ms | 188, 76.8, 65.0 | 62.2, 62.8, 63.2 |

The same comparison over a longer range of commits, with more unrelated work, on another machine:

| | d39d9ad | 7f80919 |
| --- | --- | --- |
| Server cores | 2.69, 2.49, 2.60 | 2.41, 2.58, 2.50 |
| Load generator cores, for scale | 4.30, 4.24, 4.49 | 4.47, 4.63, 4.46 |
| p99 acknowledgement, ms | 58.8, 57.7, 58.5 | 57.2, 58.0, 58.1 |

The medians differ by 9% in the first series and by 4% in the second, whose ranges overlap. Whether
later commits took part of the gain back was not tested.

On 2a138a5, `small` (20 s measured, peer TLS) had a p99 of 53.0, 52.7 and 53.1 ms, and 2.38 WAN bytes per
payload byte in all six runs. The narrower [placement](placement.md) has a share in both.

## Trade-offs

Stand-in generator, in turn, on 24b7290, which has switches for io_uring and a buffered WAL. The next
commit removes them.

| | Cores per broker | Loop | WAL thread | p99 in region `c`, ms |
| --- | --- | --- | --- | --- |
| **epoll, 1 ms polls, direct WAL** | 0.52, 0.63, 0.58 | 0.35, 0.45, 0.40 | 0.074, 0.093, 0.085 | 44.8, 45.4, 45.3 |
| Buffered WAL with `O_DSYNC` | 0.50, 0.66, 0.64 | 0.33, 0.46, 0.44 | 0.081, 0.112, 0.104 | 44.5, 46.3, 46.2 |
| io_uring, 1 ms polls | 0.85, 0.77, 0.79 | 0.57, 0.50, 0.53 | 0.172, 0.168, 0.169 | 44.9, 43.7, 49.0 |
| epoll, unpaced | 0.85, 0.89, 0.98 | 0.56, 0.60, 0.67 | 0.191, 0.194, 0.190 | 50.9, 44.1, 61.2 |
| io_uring, unpaced | 0.93, 0.98, 0.95 | 0.66, 0.69, 0.67 | 0.180, 0.188, 0.177 | 43.6, 46.1, 83.9 |
| epoll, 2 ms polls | 0.56, 0.58 | 0.40, 0.41 | 0.065, 0.066 | 48.5, 48.4 |

- **io_uring** gains nothing unpaced. It also defeats pacing: Netty cannot submit sends without
  delivering finished reads, so WAL writes more than doubled. Buffer rings and multishot receives were
  not tried.
- **A buffered WAL** costs that thread 12 to 18% more, relative to the loop, at the same latency.

One run each, with no gain outside the noise: huge pages for ZGC (`shmem_enabled=advise`), so the misses
are not TLB misses that the guest can avoid; Netty's pooled allocator; `defer_completions` now that a
broker has two peers; and the parallel collector (loop 0.370 against 0.360), so ZGC's barriers are not
the cost either.

## What is left

With two peers the floor above is about 0.30 cores per broker. On an uncontended host a broker takes
0.50 to 0.52, of which about half is the kernel: 8,000 client sends, as many receives, 3,500 peer sends,
1,000 synchronous writes and 5,000 context switches a second. The loop's own code takes about 0.19, and
no method has more than 2%. Estimated from the profile, and not built:

| Idea | Gain | Why not |
| --- | --- | --- |
| Write the WAL on the loop | 8% | A slow disk would stop reads and forwarding. |
| Submit WAL writes through io_uring | 3% | The rest of the thread's time would move to kernel workers. |
| Delay the farther follower's acknowledgements | 1.5% | The follower does not know that it is the farther one. |
| Hand-written Produce and Fetch codecs | 1 to 2% | They would duplicate the library for each version. |

## A third profile, with no change

Stock clients and three brokers with `tenth`'s load each, on five saturated cores, so batches were larger than
usual. Shares of one broker's samples:

| Part | Share |
| --- | --- |
| Raft flush, with applying entries | 14% |
| WAL thread, of which 11 points are the kernel | 15% |
| Sends to peers and clients | 12% |
| Segment thread | 10% |
| Receiving and handling client requests | 9% |
| Receiving and handling peer messages | 9% |
| JIT compiler, 50 s after the start | 8% |

No Java method has 2%. A third of Kafka's cores needs 23% less, and each remaining idea is worth about 3%:
one write per segment flush instead of three, and holding peer sends until the WAL write ends. The second
removes less than `defer_completions`, which gained nothing measurable. Neither was built.

Three times that load, on an idle 32-core machine, took 3.3 cores against about 2.4 in the series above. So
most of the cost is per request, poll and wake-up, not per message. That run (eed34d3, one only) had a p99 of
69 ms to the acknowledgement and 87 ms to delivery. The 448 ms and 23 s of the separate machines did not
recur, and their cause is unknown.
