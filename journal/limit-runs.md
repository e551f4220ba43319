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

## An hour, with an outage of ten minutes

`1248dd98` on a busy 32-core machine: a local cluster with one broker per region and `-Xmx1g`, 300 partitions, stock Java clients with groups of both protocols, and a light load of 2,000 JSON events/s.
Region `a` was down from minute 5 to 15, `b` was isolated for 30 s, the link between `a` and `c` was cut for 60 s, and `b`'s broker was down for 20 s.

| Region `c`, which never restarted | Minute 4 or 5 | 24 or 25 | 45 | 55 to 59 |
| --- | --- | --- | --- | --- |
| Broker's live heap, MB | 92 | 103 | 108 | 116 |
| Its anonymous memory, MiB | 515 | 687 | 705 | 666 |
| Its threads and descriptors | 61, 233 | 64, 233 | 64, 233 | 64, 235 |
| Controller's live heap, MB | 21 | 21 | 21 | 21 |
| Its anonymous memory, MiB | 237 | 279 | 281 | 293 |

Regions without a fault waited at most 2.5 s, when `a` returned. The broker's heap grew by about 2,600 byte arrays, whose owner was not traced; an hour does not show that this ends.

**No message was checked:** the generator, limited to 3 GB, ran out of heap when it read the 7.2 million messages back. The run says nothing about an hour or an outage at the target load.
