# A broker that starts during a neighbor's pause moved its pinned producers

**Problem.** Broker 3 was killed, and broker 1 paused for 8 s while it restarted. A default librdkafka producer of broker 1 stored 40 records twice.
A broker learned pins only from their owner, so the new process had none, and its Metadata gave the paused broker's partitions to others.

| Option | Verdict |
| --- | --- |
| A new process treats every producer as pinned for its first 10 s | Consumers and idempotent producers would wait too, and it cannot tell a paused broker from one that has exited. |
| Store the pins on disk | A write before each connection's first batch, and it misses the pins from while it was down. |
| **The other brokers relay their copies, with the remaining lease** | Chosen. They send them when the session starts, which is before the broker serves, and again when it serves. The owner's own update replaces a copy. |

`PeerPinExchangeTest` has both schedules, and fails without the relay. The script is weaker evidence: it showed the duplicates once, on saturated cores, and then
passed three times without the fix. It passed once with the fix, and its control once without. So this gap is real, but it is not proven to have caused those duplicates.

`NeighborRestartTest` has since shown the reordering with whole brokers and without the relay. [A later fix](two-brokers-reorder-at-neighbor-restart.md) covers a region without a third broker.
