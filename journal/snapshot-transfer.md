# Snapshots of any size

## Problem

A snapshot was one message on the live connection. Above 64 MiB, `Transport.send` threw and stopped the leader, then its
successor. A stock client gets there with 16,000 offsets of 4 KB metadata. One that took longer than the 2 s of retained entries
was outdated when it arrived, so the leader sent the next, for ever, and the link carried nothing else.

## Options

| Option | Outcome |
| --- | --- |
| Raise the message limit | Not built: moves the crash, and keeps both the blocking and the repetition. |
| Chunk offsets in Raft's `InstallSnapshot` | Not built: Raft has no clock for pacing, and metadata for brokers would need a second mechanism. |
| The receiver pulls, through backfill's `TransferClient` | Not built: it needs an offer, a request and a handle before the first byte, and its window yields to all other traffic, although a replica without a snapshot is out of the quorum. |
| The transport chunks any message (`sendInChunks`) | Chosen. No replication message is new: Raft tolerates a late `InstallSnapshot`, and `Rpc` uses the same call. |

Raft only learnt that the host may send the snapshot later. Its existing timeout probes the follower every 2 to 4 s; the
rejection counts as an answer for check-quorum, and the host absorbs the repeated request. The state is serialized when its transfer
starts, so 300 queued snapshots cost no memory and are not outdated by their wait.

The leader pins the entries after the snapshot. A transfer of S bytes at B bytes/s pins r S / B for a write rate r, so less than S
whenever the follower can catch up at all. The limit is 3 S, because the two streams of a session share B.

## Measurements

`SnapshotTransferTest`, in simulated time, under 500 KB/s of writes, at a round trip of 30 ms:

| Snapshot and link | `6a85a4c` | Now |
| --- | --- | --- |
| 65 MiB | Both healthy nodes stop | Installed |
| 8 MiB at 12 Mbit/s | Repeats for the whole 60 s | Sent once |
| 30 MiB at 50 Mbit/s | Repeats | Sent once, in under 6 s; the link needs 5.0 s |
| Writes of another group over that link meanwhile | Wait for the snapshot | Under 100 ms |

Pinning alone, which is all that level 0 gets, ends the repetition (5 MiB at 12 Mbit/s: once) but not the blocking.

Wrong guess: fixed chunks of 16 KiB and a first window of 64 KiB. At 60 KB/s that window is a second of queue, heartbeats timed out, and
the transfer restarted for ever. So did 16 KiB, which exceeds the 250 ms in which a silent region is detected. Chunks are now a sixteenth
of the window, which starts at 4 KiB. Such a floor would starve a transfer under jitter, so a delay that persists at 16 KiB raises the target to 120 ms.

The pinned entries follow on the live connection. With Raft's window of 8 MiB they delayed other writes by 248 ms, node health took that
for a slow link, and the next leader sent a second snapshot. After a transfer of over a second, the window is now what carries the measured
rate, plus the write rate, in a round trip and 20 ms. Waits stay under 100 ms. The cost: at 12 Mbit/s, where the simulated link is only half
used because it delivers a whole window at once, the catch-up takes about 30 s instead of under 20, so that test's timeout became 40 s.

Restoring the 20 s failed. The snapshot alone takes 12.4 s, where the link needs 5.6 s. With 20, 40 and 80 ms in the window, the catch-up takes
30.0, 26.4 and 22.6 s, and other writes wait 68, 86 and 128 ms, against a limit of 100 ms. So no such window meets both limits. Not tried:
spacing chunks and entries in time, or a simulated link that delivers a burst packet by packet. The 20 s are now an expected failure of `SnapshotTransferTest`.

A model reviewer noted that the limit of 3 S + 1 MiB applied to each transfer, and nothing to their sum. At level 0, 40 groups behind a link slower than
their writes pinned more than an eighth of a 32 MiB heap (`pinnedEntriesOfAllGroupsStayWithinAnEighthOfTheHeap`); at level 1 that workload stayed below it. A group whose entries would exceed that share now ends its
transfers, at the cost of another snapshot.

## Client input that reaches replicated state

| Input | Before | Now |
| --- | --- | --- |
| A batch | At most 16 MiB; pending, uncommitted and retained entries have node-wide limits | Unchanged |
| Committed offsets | Unbounded | `StateQuota`, checked by the leader before it proposes, so no rule of `apply` changes |
| Subscriptions, assignments, ids | 8 MiB per request, unbounded in sum | A second quota, so that full offsets stop no rebalance |
| Metadata of joins that never sync | In the library's memory, in no record | Counted by `JoinSizes` |
| Member records of one eviction | One entry of any size: 10,000 members with ids of 32 KB | Split at 16 MiB |
| Topic ids of a forwarded OffsetFetch | 24 bytes for each 3 of the body | Unchanged. We expected a crash, but the parser allows a million topics: 32 MB. |
| Uncommitted offsets and metadata changes | 50,000 of up to 8 MiB each | 4 MiB per shard, 16 MiB of metadata |
| ACLs, users, quotas | 8 Mi characters | Unchanged |
| Topic names and settings | Unbounded: `1.000…` was a valid ratio | 16 Mi characters |
| Partitions | 200,000, whatever the heap | One replica per 16 KiB of heap |

A limit per shard would be the same on every replica, but 48 equal shares leave too little for one large group. The limit per broker
is checked only where a shard is led, so a follower of several leaders can hold more than its own limit.

## Rules in 0.3.0

### Large messages

From feature level 1, a Raft snapshot above 16 KiB and a controller response above 1 MiB, such as a metadata snapshot,
travel in acknowledged chunks on `BULK` (`chunks.proto`). They have no size or time limit.

| Rule | Value |
| --- | --- |
| Unacknowledged chunks per session | 4 KiB to 8 MiB; shrinks while the round trip is 20 ms above its minimum, or 120 ms on a path with jitter |
| Messages in transfer per session | One below 4 MiB and one above, in alternating chunks. Others wait, unserialized. |
| Messages above 4 MiB in transfer per node | 3 |
| Entries that a leader keeps for the receiver of a snapshot | All later ones until it has caught up, up to three times the snapshot's size plus 1 MiB. They are sent at about the snapshot's rate. Over all groups, at most an eighth of the heap. |

A transfer starts again when its session ends. At level 0 a snapshot is one message on `LIVE`. One above 63 MiB travels in chunks, once its sender and its receiver have been upgraded.

An append or a forwarded batch of 2 MiB or more travels on `LIVE` in acknowledged fragments of 8 KiB, if the peer's hello accepts them (0.2.1).
Other groups' messages pass between the fragments. The window is 32 KiB to 8 MiB: what the link has recently carried in a round trip, measured every 500 ms, plus 10 ms.
A leader does not count the receiver as silent meanwhile. A change of leader or session starts the transfer again, and a batch that then waits 10 s for other brokers' transfers fails retriably.
