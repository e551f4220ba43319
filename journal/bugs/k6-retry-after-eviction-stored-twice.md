# A retry is stored twice after its producer's eviction

Id: `k6-retry-after-eviction-stored-twice`. Fixed from feature level 2 by the [producer archive](../producer-archive.md). The limits are explained in [producer-state-bound.md](../producer-state-bound.md).

A partition accepts sequence 0 from any producer without state, and that rule cannot change without a feature level. So the gateway would have to find the first copy before it proposes the batch.

## Failed attempt: search the log

A prototype held back a producer's batches, looked up the batch's timestamp, and read from there to the end for the same producer, epoch and sequence. It did so if the local table was full and lacked the producer, or if the gateway had no replica. The script then passed, but on the simulated cluster:

| Case | Result |
| --- | --- |
| Eviction by the broker's heap limit, retry at a gateway with a replica | Stored twice. Nothing records that a table has evicted early, so every new producer would need the search. |
| A substitute gateway, old timestamps, a log of 20 MB, and no eviction at all | Each batch read the whole log: 1 s per batch, one after another. At that rate a log of 300 MB takes 15 s. |

Retries mostly follow the loss of a gateway, so the substitute is the case that matters, and old timestamps are normal for MirrorMaker and Streams. By reasoning, the search also misses a batch that compaction has removed or whose retry has new timestamps, and LogAppendTime gives it no lower bound. It was discarded.

## Rejected without a run

Refusing new producers instead of evicting. One application that creates two producers per second would then block every restarted producer of its partitions for most of each day.

## What would fix it

A feature level under which a partition stores a durable index of evicted producers, and applies a batch only after a lookup in it.
