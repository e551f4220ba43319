# The memory limits add up to more than the heap

Id: `memory-limits-exceed-heap`. A lead of a model's reading for [large-batches-exhaust-heap](large-batches-exhaust-heap.md). It was not shown here; [`HeapBudget`](accepted-partitions-exhaust-heap.md) now bounds the sum.

Pending proposals (1/4 of the heap), uncommitted entries (1/4), outboxes (3/8), retained entries, pinned entries and the tail cache (1/8 each), the write buffer (1/16), producers (1/6) and group state (1/16) add up to 1.54 heaps, without the limits of fixed size. Several count the same arrays.

Four runs of about three minutes had one broker per region with 768 MiB and the supervisor's G1, 12 librdkafka producers without a rate limit, and three consumers. None ended in `OutOfMemoryError`.

| Partitions, record size | Faults | Most heap after a remark | After a full collection |
| --- | --- | --- | --- |
| 24, 900 KB | Isolations, a killed region, 20 Mbit/s | 339 MiB | None ran |
| 600, 900 KB | Two paused brokers, a cut, an isolation, 5 Mbit/s | 510 MiB | None ran |
| 600, 530 KB | The same | 765 MiB | 382 MiB |
| 600, 530 KB | 800 to 5 Mbit/s and back, a cut, a killed broker | 750 MiB | 596 MiB |

The margin is small: in the third run, one broker stayed above 650 MiB for a minute. G1 gives an array of just over half a region a whole region of 1 MiB. A dump of the fourth run had about 300 MiB of referenced large arrays, and 272 MiB without a referrer, presumably that padding. Larger regions were not tried, nor was ZGC, which `run broker` uses.
