# The head of a compacted log

## Problem

Compaction ran up to the end offset at every sweep, so a consumer 15 s behind missed updates. Kafka never compacts the active segment, which rolls at `segment.bytes` or `segment.ms`.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A default `min.compaction.lag.ms` | It reads record timestamps, so mirrored and replayed records are compacted at once |
| Spare the last segment file | Files differ between replicas after a backfill, and small partitions share files |
| Replicate "roll" entries | New entries, so no fix at feature level 0 |
| A sliding head, by size and by time since the append | Chosen. Unlike Kafka's, it is not empty just after a roll. |

The log does not hold append times. `AppendTimeline` samples the end offset at each sweep and thins old samples, so that it errs only late, by at most half the age. A week takes under 60 samples. They travel in the unreplicated part of the snapshot, and also serve producer expiry.

## Avoiding a rewrite at every sweep

A pass rewrites the whole log. Both cases were found by reasoning.

- With few keys the clean part is tiny, so any movement of the head satisfies the dirty ratio, and 128 MiB would be copied every 5 s. The head moves by at least half its length.
- Under steady writes, some record passes `max.compaction.lag.ms` at every sweep. A forced pass goes on to half the lag.

`max.compaction.lag.ms` reads record timestamps, as in Kafka: it is a deadline, and a restart can lose the last sample.
