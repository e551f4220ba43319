# Splitting produce latency

**Problem.** With 2% packet loss the p99 rose from 37 to 357 ms, while `status` said healthy and showed the usual round trips: their estimate is a minimum over three samples, which hides retransmissions on purpose.

| Option | Finding |
| --- | --- |
| Timestamps that follow each batch through its leader and followers | The parts would add up, but cost bytes and clock reads per entry on every hop, and a new peer format. Not built. |
| The kernel's retransmission counters alone | They miss a full link, a relay, and the local emulator, which delays bytes in user space. |
| **Histograms of existing measurements** | Chosen. The health probes already share the replication connection, 20 times a second, so a stall delays them as it delays data. The disk had its histogram. Only the queue costs something per request: two clock reads and an uncontended counter. |

Each controller merges the brokers' buckets from their periodic reports, so the command needs no leader, and samples them into the last hour of the charts. That history is not replicated: it would write to the controllers' log every 5 s, and Prometheus keeps the durable one.
