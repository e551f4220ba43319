# Durable producer state

## Problem

A partition forgot producers beyond its [memory limits](producer-state-bound.md), and then [stored a retry twice](bugs/k6-retry-after-eviction-stored-twice.md). The invariant from feature level 2: a state lasts while its last batch is above the log start, and at least a day.

Memory cannot hold that. 15,000 instances of 100 partitions each, restarted daily, leave 45 million states in 30 days: 15 million, or 1.3 GB of heap, on each of nine brokers. One application that creates 20 producers per second leaves 12 million in a week.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Sorted files that `apply` reads, included in snapshots | Every new producer suspends the partition on three replicas, and an unreadable file stops one. A snapshot of 300 MB defeats tail-first catch-up. |
| Search the records | Tried earlier: 1 s per batch in a log of 20 MB, and compaction removes the evidence. |
| Time-ordered ids, so that new producers need no lookup | 41 bits of milliseconds leave 22 random ones: one collision in 2.3 hours at 1,000 new producers per second. Clients can also choose their ids. |
| A second log per partition, which only gateways search | Chosen |

## Design

An eviction appends the states to the partition's **archive**, an auxiliary `PartitionLog`. Producers leave in the order of their last batches, so each block covers a range of the partition's own offsets. Checkpoints, checksums, the scrub, gaps and backfill therefore work as for records, expiry is `deleteBefore`, and a snapshot holds two offsets.

`apply` never reads the archive. While one exists, it refuses a batch whose producer is not in the table, unless the batch names the archive's present end as searched. The gateway searches its own replica or another one, and then either proposes the state that it found or marks the batch. An eviction in between moves the end and voids both, so safety depends on no timing and on no replica's freshness. A missing block fails the lookup with a retriable error.

## Numbers

Sizes are exact, for states of one batch. Times are from one run on an overloaded machine, with the blocks in memory; **they are not reportable figures**.

| States in one archive | Disk | Bloom filters | First search | Later search for a new producer | Blocks that it reads | Search without filters |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 million | 30 MB | 3.7 MB | 0.75 s | 0.07 ms | 0.002 | 83 ms |
| 12 million | 300 MB | 36 MB | 3.1 s | 1.1 ms | 0.013 | 510 ms |

Filters get 4% of the heap: 14 million states per GiB in full blocks. By calculation, the 15 million states above take at most 620 MB of disk and 55 MB of filters per broker. Beyond the budget, searches read blocks, and all waiting lookups of a partition share one search.

A partition without an archive pays nothing but one small object per batch. With one, a new producer's first batch waits for a local search, and its pipelined successors for its result. A returning producer pays one more round trip. A gateway without a replica adds the refused attempt and a remote lookup.

## Limits

- A search is linear in the number of blocks. Merging them would need disk reads that are equal on all replicas.
- A topic without the policy `delete` never advances its log start, so its states expire after 30 days.
- A recovery from a single copy lists an archive's gap among the lost offsets, even where the records survive.

## Two related duplicates

**KafkaJS.** [The hashes of displaced batches](bugs/kafkajs-retry-stored-twice.md) are now replicated, up to 4,096 per partition, and `apply` hashes only the batches of a producer that has one. The gateway used to drop a hash at its first refusal, so a lost response still caused the duplicate. It now drops it only when the same connection sends those records again. Below level 2 the hashes stay local to the gateway.

**Java.** [A stored batch whose retry is invalid](bugs/invalid-timestamp-duplicates-idempotent-batch.md) is now acknowledged. The gateway proposes the bare header, which is ordered after its earlier attempts and finds an archived state like any batch. A first attempt that another gateway still holds is [cancelled](bugs/held-batch-follows-its-refusal.md).

## Rules in 0.3.0

### Idempotent producers

Every replica checks a batch's producer id, epoch and sequence when it applies the batch, so the result is the same after any failover, restart or move. A retry of one of the last five batches returns its original offset, and an older one returns DUPLICATE_SEQUENCE_NUMBER. A new epoch must start at sequence 0.

A sequence error is reported only for a producer's oldest batch, because clients stop on it or start a new epoch. Otherwise the gateway answers NOT_ENOUGH_REPLICAS.

| Client | A batch counts as its oldest |
| --- | --- |
| Java | Always: the client decides that itself |
| librdkafka | If its retries start with the batch that had the lowest sequence error |
| Others | Unless it is one of the five after a retriable failure on the same connection |

Some of the other clients reuse a sequence for different records. The gateway therefore compares each of their batches with the stored one before it acknowledges it, and a difference is a sequence error. A substitute gateway needs one more round trip between regions for that.

A partition remembers a producer until retention has deleted its last batch, and for at least a day. Without the policy `delete`, it does so for 30 days.

States beyond the memory limits, and large numbers that have been idle for a day, move to the partition's **archive** on disk, at 25 to about 50 bytes each. It is scrubbed and backfilled like the records, and a gap in it counts as a gap of the replica, also in a recovery plan. A gateway searches it for each producer that is not in memory, which costs a returning producer one more round trip. If no reachable replica has the whole archive, such producers get a retriable error. Before feature level 2 there is no archive, and those states are forgotten.

A producer whose state is gone, or whose topic was recreated, continues:

| Client | Its next batch |
| --- | --- |
| Java | Gets OUT_OF_ORDER_SEQUENCE_NUMBER (before 2.5, UNKNOWN_PRODUCER_ID), on which the client restarts its sequence in a new epoch |
| librdkafka | Is accepted at any sequence on its first or second retry. From feature level 2, each success in that epoch is DUPLICATE_SEQUENCE_NUMBER with the offset, because a plain success would report all earlier batches as delivered. Unknown libraries get the same. |
| Others | Is accepted at any sequence, unless an earlier batch has failed on the same connection. A sequence from before that point gets OUT_OF_ORDER_SEQUENCE_NUMBER, never a duplicate's success. |

As in Kafka, a stored batch that is retried after its producer's state is gone is written twice.
