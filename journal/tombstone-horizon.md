# When a tombstone may be removed

## Problem

Replicas compact independently, and backfill copies from whichever replica answers. If C holds `k=v`, the tombstone lies in C's gap, and the peers have removed it, then `k` returns.

## Drafts

1. **The horizon never passes any member's gap-free index.** This fixes the schedule above but not a later one. The horizon passes the tombstone, B compacts, A has not yet. A new replica copies the value's range from A and the tombstone's range from B, and `k` returns.
2. **Start `delete.retention.ms` when the tombstone is written.** If the log is compacted late, the value and the tombstone vanish seconds apart, and a consumer that has just read the value never sees the deletion.
3. **Chosen: mark, wait, advance.** The leader polls every member for its compacted offset and replicates the minimum with a time. From then on no member holds a value that a tombstone below the mark deletes, so any mix of sources is safe, and the retention period starts when the values are gone. The horizon advances after that period if all members are gap-free past the mark.

Both flaws were found by reasoning, before any code.

## Found while integrating

- `PartitionLog.rewrite` can stop early (full disk, damage), and did not say so. The compacted offset would then have claimed too much. It now reports whether it finished.
- A disk restored from an old copy can hold values whose tombstones are gone everywhere. The first rule discarded a log that ended below the horizon of an installed snapshot. It missed an old copy that has a gap below the horizon and ends above it; `DiskScheduleTest` reproduces the returning key. Now a replica that has never voted discards whatever it found on its disk as soon as it knows of a mark, because the mark did not wait for that copy. A voter, or the source of a move, never does: commits may have counted on its copy. The cost is that a learner of a compacted partition starts again after a restart.

## Checking the tests

With the poll, the gap-free check and the discard disabled, the scripted test in `CompactionTest` fails. The first version of the randomized `PartitionFaultTest` passed 10 of 10 seeds with that bug: its outages of at most 9 s were shorter than the sweeps it takes to remove a tombstone. A third of its outages now last up to 50 s, and it fails on 10 of 10 seeds with the bug.

## Rules in 0.3.0

### Compaction

Each replica compacts its own log when `min.cleanable.dirty.ratio` of it is new, one partition at a time per broker. A replica with a gap compacts only while its disk is full, and then removes only superseded records below the gap. Records keep their offsets. A batch that loses records is compressed again at the default level, so it can grow beyond `max.message.bytes`, to about its decompressed size. Backfill copies no batch over 80 MiB, so do not raise `kafka.max_decompressed_bytes` in a cluster with compacted topics. Records without a key, records younger than `min.compaction.lag.ms` and the last record of the log stay. Replicas may hold different superseded records for a while. A replica does not store how far it has compacted, so a restart costs one pass per compacted partition.

Like Kafka's active segment, the **head** of the log is left alone and supersedes nothing, so a consumer that is slightly behind reads every update. A record stays in the head until `segment.bytes` (128 MiB) follow it or `segment.ms` (7 days) have passed since it was appended, and up to about twice as long. Once an uncompacted record's timestamp is older than `max.compaction.lag.ms`, everything older than half that lag is compacted, whatever the head and the dirty ratio. From a record with a future timestamp on, the time since the append counts instead, up to half the lag late, unless `min.compaction.lag.ms` is set. A crash can restart that time.

A tombstone is removed only below the replicated **tombstone horizon**:

1. The leader marks an offset below which every member has removed all superseded values.
2. After `delete.retention.ms` and 5 s, if every member is gap-free past the mark, the horizon advances to it.

So a replica that missed a tombstone cannot bring the key back, and tombstones accumulate while a member is down.

A mark waits only for members, so other copies serve nothing, to consumers or to backfill:

| Replica | Its broker forwards reads |
| --- | --- |
| Has left the group, or has learned from a member that a single-copy recovery abandoned it | Always |
| Is joining, on an empty or restored disk | Until it has caught up with the leader. It discards a log that it found on its disk once it learns of a mark, and the records that it replays at each mark that precedes its catch-up. |
| Of a compacted topic | Unless the leader has confirmed within the last 5 s that it has all committed records, since it may have been moved meanwhile. Reads renew that lease, so the first one after a pause waits for a round trip. A cut-off region serves no compacted topic. |
| Is in a copied data directory, and has not caught up | The same, for every topic |

A cut-off broker applies the `cleanup.policy` that it knows. So if a partition's members have ever changed, its first mark also waits until every other broker has confirmed that it holds no replica. It does not wait for a decommissioned broker, a replaced process or a volume snapshot; from feature level 2, those get no lease without the new policy.
