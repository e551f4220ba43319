# Runs at the limits

## 150,000 partitions

**Question.** Nine brokers on 11 cores had not created them within 150 s, and no region's loss was measured. Is that the product's limit? It needs more cores than one machine has to spare.

The [machines of the comparison](comparison-at-a-tenth.md#method), on `4f5558eb`, with `--broker-heap 6g` and 1,500 topics of 100 partitions, 1,500 producers, 300 groups and 15,000 messages/s. Region `a` was down from second 15 to 45, and its
producers returned at 100.

**The limit was the benchmark's.** In a first run the cluster created all topics in 26 s, but `bench create-topics` then computed on one core for over six minutes, without network traffic, in its one `listOffsets` call. It now asks for 2,000 partitions at a time.

| Second run | Result |
| --- | --- |
| Checker | 2.7 million messages in 150,000 partitions, none lost, duplicated or reordered |
| Writes resume after the kill | 2.8 s; 0.8 s in the first run |
| Survivors' longest write from then on | 2.0 s; 10.6 s in the first run, whose generator lagged 7.9 s |
| A returned broker with 50,000 replicas is healthy | 10 to 15 s |
| Its backfill has ended | 38 to 45 s |
| Its leaders return | 100 to 200 a second |
| Live heap of a broker, at most | About 1.4 GB by second 30 |
| **Longest write before the kill** | **13.6 s**, so the verdict is `FAIL` |

That wait was in one cell, two of whose brokers lost 30 and 36% of their cores to their hosts and were judged degraded. It was not traced further. Nine sends of the killed region timed out.
A replica loop's CPU time grew from 0.36 to 0.65 cores in the first 40 s of the load, which was not traced either.
