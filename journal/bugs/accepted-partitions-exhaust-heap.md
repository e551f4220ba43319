# Accepted partitions exhausted the heap in an outage

Script: `accepted-partitions-exhaust-heap`. Found by an independent model tester of the limits.

**Symptom.** Brokers with the documented memory (a heap of 819 MiB) accepted 50,000 partitions. After a cut of 25 s, all three regions stalled.

**Cause.** The controller granted 16 KiB per replica, of which a written replica takes most. Requested moves were not checked at all. Every buffer and cache had its own fraction of the whole heap, and [their sum](memory-limits-exceed-heap.md) exceeded it.

Live heap with 50,000 partitions, 7,500 messages/s and 2 GiB of ZGC, from class histograms of one local run. Other jobs saturated the cores, and writes stalled after the heal although two thirds of the heap were free.

| Second | | Cut broker, MiB | Survivor, MiB |
| --- | --- | --- | --- |
| 25 | Every partition is written | 540 | 533 |
| 53 | End of the cut | 542 | 556 |
| 75 | 20 s after the heal | 615 | 599 |
| 118 | Still backfilling | 670 | 717 |

About 100 MiB are the tail cache and the empty broker. A replica takes 9 KiB, and 12 after the outage.

**Wrong guess:** that an outage adds some large structure per replica. It adds a second segment, a copy task, a term and a tombstone mark, and no class of them exceeds 130 bytes per replica. The 9 KiB are spread over a hundred classes. Nothing was shrunk.

**Fix.**

- `HeapCapacity` grants 60 KiB per replica, so replicas take a fifth of the heap: 13,977 at 819 MiB. It refuses topics, added partitions and requested moves. A decommission may fill a broker like the cluster's fullest one, so a cluster that is over the limit can still replace a broker.
- `HeapBudget` estimates the state from counts: replicas, segments, objects, producers, groups, connections and fetch cursors. Four times a second, it offers what that leaves of two thirds of the heap to uncommitted entries, requests, conversions, pinned entries, retained entries and the tail cache, in that order. Each keeps an eighth of its own limit.

**Rejected, by reasoning.** Fixed fractions that add up to the heap would cut every limit to a third, although few are full at once. The collector's live size includes floating garbage, and cannot be simulated.

**Tests.** `HeapCapacityTest` and `HeapBudgetTest`. `BudgetChecker` requires every budget to return to zero after each simulated schedule. It failed 14 of 120 seeds at first: the outcome queries of a deleted partition stayed for their five minutes. They now end at once.

**Script.** It passes by the refusal. [Other runs](../heap-and-disk-limits.md) have the largest accepted size.

**Cost.** A heap holds 27% of the replicas that it accepted before. Arrays that two budgets share count twice, so caches can shrink earlier than necessary.

**Not covered.** The limits on groups, producers and connections are separate from that on replicas. If several are reached together, the state alone can exceed two thirds of the heap; the broker then logs a warning. The estimates per segment, connection and cursor were not measured for this change.
