# Installing a snapshot without a segment sync

## Problem

A snapshot record supersedes a group's WAL entries. Their batches may be a partition's second copy, and
they reach the segments only at the next checkpoint. So the record, and with it the whole WAL, waited
until that group's segment file was synced. After a kill nearly every log is unsynced: a broker with
5,000 replicas acknowledged nothing in order until it had synced 3,500 files, on 16 threads.

## Options

| Option | Result |
| --- | --- |
| Hold the WAL, and sync in parallel (until `7d81716`) | The first column below |
| Hold only that group's records | Not built. The group would still be out of its quorum, and WAL positions would no longer be in order. |
| **Keep the superseded entries for recovery** | The second column |

The record now names the applied index if the log has unsynced batches. Recovery returns the earlier
snapshot with the entries up to that index, and the replica applies them before it loads the later
snapshot. The next checkpoint syncs the segments and drops them, as for any entry. This removed the held
positions, the urgent sync queue and the parallel sync.

One broker per region, 5,000 partitions, 4,000 messages/s, region c killed for 10 s. The disk and the
host were shared with other work. The builds alternated, but also differed in unrelated commits.

| Seconds | Held WAL | Superseded entries |
| --- | --- | --- |
| From the broker's "has started" log line to its last snapshot | 4.1, 9.1, 5.6 | 2.7, 2.6, 2.8 |
| From the start command | 9.2, 16.3, 11.7 | 8.6, 8.6, 8.8 |

In the two slow runs, leaders timed out and sent 600 and 1,100 snapshots again.

## Evidence

- 3,000 new simulator seeds passed. The audit after a snapshot counts superseded entries as a copy, and
  `CatchUpTest.snapshotWaitsForNoSegmentSync...` shows that a replica serves them after a power loss.
- The planted bug `snapshot-drops-unsynced-batches` fails only 3 of seeds 1 to 1,020, because the third
  replica usually has the batch too.

A build from before this change ignores the new field. Started on the disk of a crashed newer build, it
would turn those batches into a gap.

## The rest of the start

A copy of the killed broker's disk (209 MB of WAL), started alone. Times until it logs that it has started:

| Variant | Seconds |
| --- | --- |
| The harness's `-Xms2g -XX:+AlwaysPreTouch` | 5.1 |
| `-Xms64m` | 3.7 |
| `-Xms64m`, alternating: without / with a usable class data archive | 5.8, 4.8, 4.5 / 3.7, 3.2, 3.1 |

**`run broker` had never used the archive.** It was created with G1 and compressed pointers, the broker
runs ZGC with compact headers, and the JVM's warning was switched off. Brokers now have their own.

Of the remainder, 0.9 s replays the WAL, 2 s open the replicas in a cold JVM, and 1.1 s delete 3,500
segment files that no checkpoint had recorded, which only a young cluster has. None was changed.
