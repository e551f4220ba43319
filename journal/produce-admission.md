# Admitting a backlog

**Problem.** When a region returned at full size, its producers flushed 30 s of messages. Each gateway
put up to 128 MiB into replication, and the *other* regions' writes queued behind that for 4.7 s.

| Option | Result |
| --- | --- |
| Lower `kafka.request_buffer_bytes` to 16 MiB | 2.1 s, in one run. A blocked connection polled the budget every 5 ms, which is unfair and, with 1,000 connections, 200,000 timers a second. Requests that wait for an election also use the budget up. |
| A window that adapts to the commit latency | Not built. It cannot tell a queue from an election or a slow host, and a fixed window already bounds the queue. |
| A separate window of 8 MiB, with fair queueing | Chosen. |

The window covers only requests that are in replication. A request stops counting after 400 to 800 ms, so
an unavailable partition cannot block the others; the price is that a gateway always admits 10 MB/s.
Waiting requests have not started, so a closed connection drops them without a trace. The memory budget
now has a FIFO queue and no timers.

## Its size

`tenth` on separate machines, region `a` cut off for 22 to 30 s, one run each.

| Window | Backlog flushed at | Longest wait in the other regions at the return |
| --- | --- | --- |
| 8 MiB | 40 to 65 MB/s per gateway | 1.43 s |
| 8 MiB, with three times the heap and storage buffers | The same | 1.54 s |
| 2 MiB | 22 to 27 MB/s | 0.45 s |

The first guess was storage backpressure; the second row refutes it. The returning gateways' own requests
took 250 to 500 ms and the others' up to a second. That fits a queue on the link between the *other* two
regions, which no commit of the backlog waits for, but the queue itself was not observed.

A fixed 2 MiB would cap `bulk`. So the window starts at 2 MiB, grows to 8 MiB over a minute in which
requests wait, and shrinks when none do.

## A minimum rate

A floor in bytes in flight is harmful. In a `full` run, brokers on starved hosts took 300 to 450 ms per
write at the normal rate. Even 2 MiB then admitted less than was offered, and busy producers waited 10 to
13 s. A token bucket now admits 12.6 MB/s past a full window; normal load is 7.5.

## A congestion flag, tried and removed

`bulk` at 250,000 messages/s on three separate machines overloads their network. With a fixed 8 MiB
window, `ss` showed the queue that was suspected above: 19 MB unsent on one of c's peer connections. Commit
35eddcc made a gateway whose writes queued for 150 ms set a heartbeat flag. Windows shrank by a quarter per
400 ms on any peer's flag, and otherwise grew by 1 MiB per second, up to 16 MiB.

| Thousands of messages/s | Without the flag | With it |
| --- | --- | --- |
| Separate machines, a + b + c | 15 + 85 + 15 (fixed 8 MiB); 96 + 40 + 43 (fixed 32 MiB) | 39 + 44 + 36; 59 + 54 + 42; 77 + 53 + 49 |
| One machine, 300,000 offered, alternately | 179, 251, 198 (2 to 8 MiB) | 125, 105, 104 |

It ended the starvation, but on one machine the rate stayed at about what the smallest window allows. We
did not find out what kept setting the flag there. The unfairness under an overloaded link therefore
remained, bounded by the minimum rate.

## A window that follows the peers' delay

`harness/compare.py --link-mbit 0 200 0` reproduces the unfairness on one machine. Region `b` commits without
the link between `a` and `c`, so it never sees the queue that its third copies cause there. A flag says too
little: it has no equilibrium. Now every replication message carries its sender's queueing delay, and each
gateway runs FAST TCP's rule on the largest one: rate times delay tends to 2 MiB. Equal delays give equal
rates. The window that grew over a minute is gone.

`bulk`, 120,000/s offered, on five cores of a busy machine; thousands of messages/s in a + b + c:

| Window | Shares |
| --- | --- |
| 2 to 8 MiB, by time | 11 + 58 + 10, with 11 elections; 12 + 48 + 12; 12 + 51 + 12; 11 + 56 + 11 |
| By delay, at least 2 MiB | 13 + 48 + 12 |
| **By delay, at least 128 KiB** | 20 + 23 + 20; 19 + 23 + 20; 20 + 22 + 19; 17 + 23 + 19; 20 + 21 + 20 |
| Requests of up to 4 MiB: by time, and by delay | 9 + 48 + 10; 14 + 38 + 16 |

**Wrong guess:** that the window should keep its old floor, so that a sick peer cannot throttle healthy
regions. At 40 ms that floor is 50 MB/s, twice the link. The token bucket is the only floor now, and the
delay of a peer with a slower disk is ignored. A lossy link or a starved peer can still hold a healthy
gateway to 12.6 MB/s. The last row is unfair because an empty window admits a request of any size; pacing
such requests is not built.

The same link at 21,000/s, with `b` cut off for 20 s. Longest wait in `a` and `c` at the return:

| | By time | By delay |
| --- | --- | --- |
| First series (eed34d3) | 3.4, 3.0, 2.7 s | 6.0, 0.80, 0.60 s |
| Second series (14e0798, which ignores elections and a peer's first 5 s) | 3.8, 3.6, 4.4 s | 0.78, 0.68, 0.53 s |

We did not find the cause of the 6.0 s. That run also stalled for 0.9 s during the cut, and other jobs wrote
the most to the disk then. The returning region's own longest wait rose from 24 or 25 s to 27 to 29 s.

On an idle machine without link limits, `bulk` took 242, 243 and 240 thousand messages/s before, and 243, 234
and 242 after. Its shares went from 93 + 77 + 71 to 81 + 79 + 81.

**A request above the burst.** The token bucket held at most 1.26 MB, so it never admitted a larger request,
which then waited for the window alone. A full bucket now admits it and goes into debt.

The results at full size are in [full-size runs](full-size-runs.md).

[Traffic priority](traffic-priority.md) replaced the exemptions.
