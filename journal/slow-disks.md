# Slow disks

The limits and filters below were replaced: see [degraded nodes](degraded-nodes.md).

## Problem

A leader fsyncs before it replicates, so its disk delays the producers of all regions. A node handed over
its leaders once its writes took 0.5 s. The [promise check](promise-check.md) then ran a region at 400 ms
per write, and idempotent librdkafka producers in the other two waited 18.3 s, which breaks promise 3.

## Options

| Option | Result |
| --- | --- |
| A lower fixed limit | Not built. It only moves the window, and on disks that are all slow, or under overload, every node would try to hand over to every other. |
| Replicate before the leader's fsync | Not built. The gateway could then no longer infer a commit from its own fsync, which is what makes a write one round trip. |
| Compare latencies | Chosen. A group moves only if it then has a faster quorum. |

Each node condenses its WAL latency into a level, one per factor of √2, and sends it in five bits of the
heartbeat's flags.

- **Two filters.** Peers see the highest 2 s median of the last 10 s, and a node judges itself by the
  lowest of the last second. So it reports a second before it acts; if an overload slows all disks, the
  others have reported by then, and nobody moves. Single stalls do not reach the median.
- **Hand-over at four levels, return at two.** With one limit, a latency near it would move leaders back and forth.
- **A slow gateway asks for the leader's result.** Otherwise its own clients would still wait for its fsync,
  although the two other regions had committed. It costs the third WAN copy of the payload, and a wait for
  the third replica, for as long as the disk is slow. The first version compared with the peers for each batch.
  The promise check found that a brief slowdown of theirs then made the gateway wait for its own 300 ms disk
  for 10 s, and its librdkafka producers for 10.2 s. Asking always above a fixed latency would add the copy
  just when an overload slows all disks, so the gateway instead keeps asking until it has recovered.

Putting the level into the flags had two side effects. `ClientRamp` compared all flags with a constant, so a
broker with any measurable latency did not count as serving. And each change of a level notified the listeners,
which rebuild the routing view and revisit every fetch session; the transport now leaves that change out.

## A second kind, found by a wrong test

The first test of equally slow disks failed, because a simulated WAL frame holds only 16 KiB and the load
exceeded what three such disks could write. In its trace a leader's WAL was fast but under backpressure,
because its checkpoints lagged. That stalls its groups just the same, and no write shows it. Backpressure now
counts as a latency of 100 ms: `SlowDiskTest.leaderWhoseCheckpointsLagHandsOverAlthoughItsWalIsFast`.

## Measurements

A local cluster of three brokers on four cores, with round trips of 20, 30 and 40 ms. In each region one
idempotent librdkafka 2.0 producer sends 200 messages/s to 30 partitions. `strace` delays every write and fsync
of broker a for 20 s. Three alternating runs of `9e6881e` (before) and `14a1e66` (after). The median is of the
last 10 s.

| Delay per call | Median in b and c, before → after | Longest in b and c | Median in a | Longest in a |
| --- | --- | --- | --- | --- |
| No fault (2 runs, after) | 0.22 to 0.24 s | 1.4 to 2.5 s | 0.17 s | 1.5 s |
| 20 ms | 0.31-0.37 → 0.31-0.35 s | 3.7 → 3.1 s | 0.39-0.45 → 0.39-0.42 s | 4.6 → 3.1 s |
| 50 ms | 0.42-0.51 → 0.23-0.25 s | 4.4 → 2.9 s | 0.62-0.67 → 0.39-0.43 s | 6.5 → 4.5 s |
| 100 ms | 0.73-0.78 → 0.23-0.25 s | 7.5 → 3.7 s | 0.97-1.01 → 0.39-0.42 s | 7.9 → 4.2 s |
| 400 ms | 0.23-2.90 → 0.23-0.30 s | 13.6 → 6.0 s | 3.40-3.72 → 0.40-0.46 s | 15.6 → 5.5 s |

At 400 ms the old limit was reached in two of the three runs.

With all three disks slow there is nothing to gain (one run each): at 50 ms the longest wait was 7.0 s before
and 9.6 s after, and at 200 ms 21.9 and 23.8 s.

## The tail without any fault is the client's

The 2.5 s of the first row was first taken for an effect of attaching `strace`. It is there without it, and in
librdkafka 2.13 (1.1 to 1.4 s). Without idempotence the longest wait was 0.44 s. With it, the client keeps five
requests in flight per connection, each for one partition, so 30 partitions need six round trips, and the tail
suggests that it does not serve them in turn. With `linger.ms=300` the requests fit, and the longest wait was
0.58 s at the same median.
