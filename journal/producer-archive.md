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

**Java.** [A stored batch whose retry is invalid](bugs/invalid-timestamp-duplicates-idempotent-batch.md) is now acknowledged. The gateway proposes the bare header, which is ordered after its earlier attempts and finds an archived state like any batch. By reading, one race remains: a first attempt that another gateway still holds can be stored between the refusal and the client's new epoch.
