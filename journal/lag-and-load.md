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
