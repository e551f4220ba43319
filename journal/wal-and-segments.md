# Consensus covers the tail; history is immutable

## Problem

A broker takes 13,000 batches/s over 500 partitions, 27 per partition per second, and must fsync
each before it counts. With one Raft log file per partition nothing batches: up to 13,000 fsyncs/s.
Ratis has that layout, and Redpanda's per-partition files fell behind Kafka on keyed small batches
in a published benchmark. TiKV's Raft Engine and BookKeeper's journal share one log instead.

A returning region can also be 1.4 TB behind. If history were part of the Raft log, the replica
would not count in a quorum until it had copied all of it.

## Decision

One WAL per node holds entries and votes. Only committed batches reach segments, so segments are
never truncated, are addressed by offset, and may have gaps that backfill fills outside consensus.
Each byte is written twice, about 27 MB/s per broker.

All figures below are from a shared virtual machine (ext4 without a journal, virtio disk, load
average 14 to 21). A journaling file system should make every metadata update dearer.

## How to commit

400 writes of 16 KiB from a Python script, three alternating rounds:

| Method | p50, ms | CPU per write, µs |
| --- | --- | --- |
| Append, `fdatasync` | 0.42 to 0.47 | 164 to 210 |
| `fallocate`, `O_DIRECT` + `O_DSYNC` | 0.23 to 0.35 | 104 to 131 |
| Zero-filled, buffered, `fdatasync` | 0.15 to 0.19 | 70 to 99 |
| **Zero-filled, `O_DIRECT` + `O_DSYNC`** | 0.14 to 0.20 | 58 to 75 |

Zero-filling gives most of the gain. Direct I/O adds no latency gain, but saves about a quarter of
the CPU and keeps the WAL out of the page cache. Files are reused without a rename: the order is in
a stamp in each sector.

## Torn or damaged?

With one checksum per write, a bit flip in the last, acknowledged write looks like a torn write, and
the node would forget a vote silently. Treating every bad tail as damage is no better: a power loss
in all regions would then take every disk out of its quorums. So each 512-byte sector has its own
checksum and stamp, at 4% overhead. A torn write leaves some sector in its old, valid state; damage
does not. Every boot starts a new file with a new stamp, because leftover sectors of a torn write
could otherwise pass for part of a later one.

## Making thousands of partitions durable

1,280 files with 26 KB each, in slices of 64, beside a WAL writer; three alternating rounds:

| Method | ms per file | WAL p99 meanwhile, ms |
| --- | --- | --- |
| **`fdatasync`, one at a time** | 0.68 to 0.98 | 2.1 to 2.9 |
| `fdatasync`, 8 threads | 0.35 to 0.41 | 5.1 to 5.5 |
| `sync_file_range` on all, then `fdatasync` | 0.27 to 0.37 | 3.6 to 4.3 |
| `syncfs` | 0.13 to 0.42 | 4.5 to 33 |

We expected to need `syncfs`. It is fastest, but flushes other programs' data and has the worst WAL
tail. The serial loop needs about 4.5 s for 5,000 partitions against a checkpoint every 10 s, and
disturbs commits least. Beyond about 10,000 partitions that are all dirty at full rate it will lag
and push back; `sync_file_range` is then the next step, or
[files shared by partitions](segment-layout.md).

## The index is in the checkpoint file

Index files would double the files to sync, and validating segment tails at startup costs a read per
partition. Instead a transaction records each segment's range, length and index after the data is
synced. Recovery reads no segment, and backfill, retention, scrubbing and compaction all become
durable the same way. The price: a damaged transaction orphans its segments.

## A snapshot can outrun the segments

Entries 1 to 10 are applied and sit in the write buffer; a snapshot at 50 becomes durable in the
WAL; power fails. Recovery sees only the snapshot, and ten committed entries are gone from this
replica. Replaying superseded entries would need a second life cycle in every state machine. We hold
the snapshot record until that log is synced, ahead of other logs. It delays the whole WAL by up to
two sync slices, on a node that is catching up anyway. The delay has not been measured.

## What went wrong

- The first `rewrite` skipped a run of segments that it could not copy and went on. Review showed
  that it could drop a tombstone and keep the older record. It now stops at the first failure.
- With the WAL allowed to reach three times the checkpoint size, a crash under bulk load left 441 MB
  to load into a 1 GiB heap. At twice the size it left 324 MB.
- We suspected checkpoints for the p99 of 23 to 39 ms with 5,000 partitions. One run with ZGC gave
  7 ms, and the G1 log shows a young pause of 72 ms, most likely copying the memory tail.
- Bulk load reaches only 175 to 300 MB/s. `dd` on the same disk gave 966 MB/s direct and 205 MB/s
  buffered, so buffered segment writes are the likely limit. Direct segment writes are untried.

## Rules in 0.3.0

### Checkpoints

Checkpoints run continuously, in **slices** of the 20 to 256 groups with the oldest WAL records:

1. Capture the groups on the event loop: 24 per WAL write, or all at once if the checkpoints are behind.
2. Wait until the WAL is durable up to the capture.
3. Write and sync their batches, and record where they are.
4. Record the group states and the new replay position, and release the WAL before it.

The growth of the WAL paces the slices, so that each written group is captured once per **interval**
of `checkpointWalBytes`, and about one interval is retained. Up to eight slices overlap, and commit in order.
If the group states together exceed an
eighth of it, the interval grows with them, up to four times or an eighth of the heap. Everything is
checkpointed after a crash, at shutdown, and after 5 minutes without a completed interval.

A snapshot from a leader supersedes a group's entries, but waits for no segment sync. If applied
batches are still unsynced, its WAL record names the applied index. Recovery then applies the
superseded entries up to that index before it loads the snapshot.

### Pressure

`storage_pressure` is the largest of these backlogs, scaled from 0 to 1. It measures load, not the
health of the disk.

| Backlog | 0 at | 1 at |
| --- | --- | --- |
| Queued WAL records | None | Half of `checkpointWalBytes` |
| Retained WAL | 1.25 intervals | 2 intervals |
| Unwritten batches | Half of `writeBufferBytes` | All of it |
| Unmerged extents | 512 KiB per partition that has any, plus `writeBufferBytes` | Twice that |

It slows producers gradually. At 1, the node acknowledges writes at the pace at which the backlog advances: each completed write,
slice or merge admits more. A slice waits for the queued WAL writes, so sources that ignore the
pressure see pauses: up to 3 s at 2.5 times the capacity of a 125 MiB/s disk.

### Failing and full disks

- A failed write or fsync stops the node. It is never retried, except when a write finds no space.
- Below `minFreeBytes`, storage reports that it is full, and brokers refuse produce requests. Votes
  still fit in the preallocated WAL, and reads and retention continue. Compaction may use half of the reserve, so a compacted topic's files have at most 128 MiB. So may merges of extents, which also run whenever all extents fit into half of the free space. The node recovers by itself.
- Without a free byte or inode, a node still starts and stores metadata, in space from the `reserve` file. So deleting a topic
  frees its space. Elections and retention continue in the `wal-reserve`, for about 2,000 writes. A broker that has used
  that up leaves its groups until you free space or delete a topic, but keeps receiving metadata.
- A full follower takes a snapshot only once the batches that it has applied are synced to segments,
  so that snapshots do not use up the WAL. It applies the snapshot's log start at once, up to its own end.
  It receives no batches, so it forwards reads from its end on to another replica.
