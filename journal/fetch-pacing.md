# Fetch pacing by the number of consumers

**Problem.** At full size the clients sent 355,000 requests a second besides Produce, nearly all Fetch: 3,900 per broker, for 17,700 delivered batches. [Pacing](batching.md) stopped
growing at 16 ms, so the responses grew with the sessions, of which such a broker has about 88. One that carries 133,000 messages/s has 200.

## The limit

The records must be copied whatever the interval. A response also has a fixed cost: two system calls, parsing, encoding, a timer and two packets. A session gets at most one response per interval,
so 88 sessions need at most 5,500 a second at 16 ms, and 1,760 at 50 ms. A record waits for half an interval on average.

## Options

Only the last was built.

| Option | Why, or why not |
| --- | --- |
| 50 ms for every busy broker | A broker with five consumers would delay them to save about 200 responses a second. |
| Follow the rate of responses | A controller that measures its own output oscillates. |
| Follow the CPU's load | It would depend on other tenants of the host, and the simulator has no such signal. |
| **Scale by the sessions that had an append in the last 250 ms** | The interval cannot change that count. Up to 24 sessions it stays 16 ms, and from 75 it is 50 ms. |

Both are still multiplied by the append rate over 8,000/s. A change of metadata no longer counts as an append, since it reaches idle sessions too.

Pacing does not limit a consumer that is behind. No interval follows a response that left records behind, was full, or had records from disk. A request whose `max.wait.ms` ends within the interval
is not held, and neither is the first record after an idle interval.

## Result

`capacity` on an otherwise idle 32-core machine: tmpfs, a fixed heap of 6 GiB, steps of 11 s, `a7332287` with and without the change, alternately. Each cell has the last two steps at 133,000/s of three runs.
One broker of each new run had a profiler attached in the last step. All runs passed the checker.

| | 16 ms | 50 ms |
| --- | --- | --- |
| Acknowledgement p50, ms | 84, 69; 70, 64; 73, 79 | 58, 60; 67, 61; 59, 66 |
| Its p99, ms | 172, 142; 148, 124; 135, 163 | 87, 114; 120, 102; 97, 139 |
| Delivery p99, ms | 162, 134; 139, 122; 136, 150 | 125, 138; 146, 135; 129, 156 |
| Servers, µs per message | 126, 114; 108, 106; 110, 113 | 100, 107; 105, 101; 103, 113 |
| Client loops, cores per broker | 1.41 to 1.57 | 1.27 to 1.40 |
| Load generators, cores | 7.6 to 8.2 | 6.5 to 7.2 |

The old runs lost more to the host: 0.05 to 0.8 cores against 0.01 to 0.34. The clients share the machine, so part of the latency's gain is their lower load.

In the [full-size shape](cache-misses-and-codec.md#changes), one of three brokers kept 16 ms, in another region in each of three runs.

| Per region | 16 ms | 50 ms |
| --- | --- | --- |
| TCP segments a second, of the broker and its clients | 24,200 to 25,700 | 19,100 to 20,000 |
| Event loops, cores | 0.98, 0.69, 0.74 | 0.72, 0.62, 0.80 |
| Delivery p50 in `a`, `b`, `c`, ms | 51, 51, 55 | 66 to 67, 68 to 69, 74 to 75 |
| Its p99, ms | 86, 77, 97 | 103 to 105, 112 to 115, 116 to 121 |

The loops' figures vary with the time that they spent on separate threads. They shared one throughout only in the second run.

**The cost** is 15 to 19 ms on the median delivery, and up to 38 ms on its p99. `kafka.fetch_interval_micros` lowers the interval.

In the next full-size run, consumers on three client machines of `b` lagged by minutes before any fault. Those machines lost 3 to 5 of their 8 cores to their hosts.

**Wrong guess:** that the packets would fall with the requests at any load. At 133,000/s a region's TCP segments stayed at 78,000 to 84,000 a second, because the responses' bytes fill them.
