# Consumer lag and the busiest clients

Nothing named a lagging group or a hot topic. The targets are 2 s per command with 15,000 partitions and 600 groups, and under 2% of broker CPU.
Only the chosen options were built; the others were rejected by argument.

| Question | Option | Result |
| --- | --- | --- |
| Who collects? | The command line, through the Kafka protocol | It needs client credentials, and serves neither the page nor the metrics. |
| | Every node report | About 60,000 offsets per report period cross the WAN, whether anyone looks or not. |
| | **The controller leader, on request** | Free while unused. Concurrent requests share one survey. |
| Lag in seconds | Samples of end offsets at the controller | They are lost with its region, which is when the lag matters most. |
| | Samples at each replica | A replica that catches up applies old batches now, and understates their age. |
| | The partition with the most records behind | It misses a stalled partition with little traffic. |
| | **Read the next batch of every lagging partition** | Exact, and stateless. It reads 64 batches at a time for at most 0.9 s; the rest make the figure a lower bound. |
| Rates | Permanent counters | A hash lookup for each batch and each fetched partition, and a table whose keys clients choose. |
| | **Count for one second, on request** | One branch otherwise. It misses clients that send rarely. |

A first version listed only committed partitions, so a group whose members had never committed showed a lag of 0. The list now includes assignments.

`topic describe --json` omits sizes and rates by default, because programs poll it for leaders, and the sample takes a second.

## Against the targets

`system-tests/on-call/measure` ran once per row on four cores of a busy machine, so the timings are not reportable figures.

| Target | Set-up | Result |
| --- | --- | --- |
| Under 2% of broker CPU | 500 replicas and 670 lagging offsets per broker, as at full size; 1,000 records/s; a page's polls every 10 s | 45 of 4,773 Java samples, 0.9%. The profile omits native time, and cannot attribute the reads on I/O threads. |
| Within 25% after scaling | One to four brokers, under 2 MB/s on 100 skewed partitions | Written bytes 9% and stored bytes 5% over the mean, after 95 moves. No send failed. |
| Commands under 2 s | 15,000 partitions and 601 groups on one broker per region, healthy and with a region down | **Not shown.** With the JVM's start, `events` and `latency`, which survey nothing, took 1.3 to 2.4 s. `top`, `topic describe` and `broker list` took 2.3 to 3.6 s, and `group list` 2.7 to 4.0 s. Up to 449 groups had only a lower bound. |

Three runs on an idle machine timed out in the set-up: its idempotent librdkafka producer has only five partitions in flight per broker. The last row used a producer without idempotence, and 200 records/s on ten topics.
