# Where the time goes at 133,000 messages/s

**Problem.** One broker per region carried 133,000 messages/s, but with a p99 of 130 to 202 ms against a target of 100, and
115 µs of CPU per message against 100. No thread was saturated, and in one run of three the latency stayed at seconds.

## Method

`harness/capacity.py` on an otherwise idle 32-core virtual machine: tmpfs, peer TLS, 6 GiB and 8 CPUs per broker, a step of 70,000/s and then one of
133,000/s. A throw-away script added the brokers' latency histograms, `ss -ti`, async-profiler, the collector's log, and a thread that sampled the
stack of any loop whose iteration had taken 7 ms. **Each variant ran once.** Five runs of one configuration had a p99 of 119, 133, 164, 169 and 172 ms, and
111 to 115 µs, so a single run resolves CPU time but not the p99. Every run passed the checker.

## A request

Region `c`, the slowest, with three loops of each role, on `2589f25c`. Its writes need a round trip of 30 or 40 ms, and the client lingers for 5 ms, so the limit is 45 ms.

| Stage | Typical, ms | Slowest 1%, ms |
| --- | --- | --- |
| Acknowledgement, at the client | 63 | 116 |
| In the broker: queue before the Produce window | 0.0 | 0 |
| In the broker: commit | 52 | 84 |
| Of that: a probe's round trip (the two links' mean is 35 without load) | 38.5 | 50 |
| Of that: a WAL write, on tmpfs | 0.2 | 2 |

The broker's rows are means, and percentiles interpolated in histogram buckets. About 12 ms of a typical commit and 35 ms of a slow one are spent in the loops' queues.
The client doubles the tail: its producers have 2.9 of their 5 requests in flight on average, so a slow request also delays the ones that are not yet sent.

## The CPU

| Cores per broker | Client loops | Replica loops | Core loop | Collector | Segments and merges | WAL | Compiler | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Computing | 1.66 | 1.60 | 0.65 | 0.33 | 0.42 | 0.20 | 0.15 | 5.0 |
| Waiting for a CPU | 0.30 | 0.37 | 0.17 | | | 0.19 | | |

The floor of 22 µs per message is 1.0 core per broker. The profile is flat. Its largest parts, as shares of a broker's samples: applying entries 8.7% (producer
table 2.4, log 2.4), the clients' socket calls 8.1%, Fetch without them 7.0%, Raft messages 6.2%, completing Produce requests 3.5%. A broker allocates about 4.5 KB per message of 1 KB.

## Suspects

| Suspect | Test | p50 / p99, ms | µs per message | Verdict |
| --- | --- | --- | --- | --- |
| | Defaults, twice | 63 / 116; 66 / 135 | 114; 115 | |
| BBR's pacing | CUBIC | 65 / 114 | 115 | No. With BBR, 90% of the sockets' samples had no unsent byte. |
| The Produce window, the backlog pacer | A window of 16 MB | 62 / 111 | 113 | No. No request queued with the default either. |
| The guest's scheduler | Background threads in `SCHED_IDLE` | 74 / 141 | 116 | No gain |
| | Time slices of 0.3 ms for the loops | 73 / 150 | 112 | No gain |
| Wake-ups of the core loop | `transport.defer_completions` | 72 / 148 | 110 | Stays off |
| Too many loops | Two of each role | 66 / 117 | 100 | Less CPU, but 110 in a later series, with the stack sampler |
| TLB misses | Huge pages for ZGC; three loops of each role, then two | 69 / 148; 65 / 116 | 108; 104 | About 5% less CPU; a setting of the machine |
| The collector | Generational Shenandoah; two loops of each role | 60 / 150 | 99 | See below |

**The tail seems to follow the collector.** A batch lives for about 2 s, in the retained entries, the write buffer and the tail cache. ZGC's young collection therefore takes
1.4 s of every 3 s. Its pauses are negligible, but the loops' barriers mark and relocate meanwhile. With two replica loops, 517 iterations of them took over 10 ms in 13 s,
91% of that time on the CPU, and most samples were ordinary Raft flushes. Shenandoah collected less often, and shows the effect: ten of its 15 seconds had a p99 of 80 to 92 ms, and
the seconds of the logged collection 189 and 198.

**Wrong guesses.**

- *Checkpoint slices stall the replica loops.* `791b1bfc` therefore captured 24 groups per WAL write, instead of up to 256 at once. But the sampler then found the
  capture in under 2% of the long iterations without that change, and the segments' sync in 14%, so it was reverted.
- *A fresh machine is starved because its memory is touched for the first time.* After 56 GB had been touched in advance, one first run was clean and the next lost 4.9 cores to the host.
- A series that was to compare G1, inlining limits, tenuring and a replica poll of 1 ms dropped its JVM options through an error in the script. It supplied the five equal runs above.

## Changes

| Change | Gain alone |
| --- | --- |
| A client loop per four processors and a replica loop per three, instead of three eighths each | On 4 processors at 13,300 messages/s per broker: 219 instead of 297 µs per message, and a p99 of 57 instead of 58 ms. The wake-ups, WAL writes (1,554 instead of 2,760 a second) and packets of a loop do not depend on its load. On 8, two replica loops were 80% busy, so they stay three. |
| A subscription retains its replica, and `OldestBatches` changes its entries in place | Not timed alone. The lookups had 2.4% of the samples. |

## After starvation

Two spinning processes per broker CPU, for 4 s at 133,000/s, raised the p99 to 4.7 s. Messages scheduled 9 s after their start had 155 ms again, without an election. So this state is not stable,
but it ends slowly: the backlog waits in the producers, and drains at only about twice the offered rate, even with larger batches. A host that keeps taking several cores leaves no such
surplus. In the run that lost 4.9 cores, the broker's queue had a p99 of 385 ms and its commit 269 ms, and the other 2.7 s were in the producers. `capacity.py` now prints the stolen time per step.

## The result

[docs/performance.md](../docs/performance.md#one-broker-per-region) has the runs of `f95061a1`, with two client and three replica loops. The last 40 s of a minute at 133,000/s took
106 and 104 µs per message, with a p99 of 171 and 113 ms. The earlier runs were shorter, and had more compilation and collection, so part of that fall from 114 µs is warm-up.

The same minute with generational Shenandoah, `-XX:-ShenandoahPacing` and `-XX:ConcGCThreads=1` had 232, 177 and 133 ms, and 117, 111 and 107 µs. That is no better, so ZGC stays.
It also shows that the collector is not the whole cause: the load generators' 12 threads take 8 cores, only 8 CPUs are not a broker's, and about three server threads waited for a CPU at any time.

With one loop, `small` took 5.4 cores against 4.4 for 0.2.1, in one run each. The newer run's CPUs waited 46 s for the host, against 1 s, and its unchanged stock clients took 10% more too. The rest was not profiled.

## What stands in the way

[Later runs](cache-misses-and-codec.md) do not support the first of these explanations.

- The p99: probably copying live batches on the heap, and CPUs that the brokers share with their clients. No run separated the two. Keeping payloads off the heap, in one ring per loop that the retained entries, the write buffer and the tail cache share, would remove most of the collector's work. It changes `Entry` and `StoredBatch` everywhere, and was not built.
- The CPU: cache misses over 5,000 Raft groups, with no part above 3%. Cost reductions in `EntryRing`, the flush and the producer table are each worth 1 to 2%, and were not built.

## One disk for three brokers

On one virtual disk with ext4, [the p99 passed 100 ms](../docs/performance.md#one-broker-per-region) at 70,000 messages/s. The disk took 2.4 GB/s of zeros in synchronous writes of 2 MiB, so its bandwidth does not explain that.
