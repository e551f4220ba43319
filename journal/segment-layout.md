# A file per partition, or shared files; and replay

**Problem.** A checkpoint syncs one file per dirty partition, and each write is small. Sorted files that
partitions share need one sequential write and one sync, but scatter a partition's history.

## The two layouts

The prototype (04a4ed8, removed by the next commit) writes the buffered batches of all logs, sorted by
log, into one file, and indexes each extent as a segment. It passed the crash and damage tests. It has no
compaction of partly deleted files and no merging of extents, both of which would cost it further writes.

`StorageBenchmark D PARTITIONS 1000 40000 25`, three times a broker's target rate; then the files were
evicted from the page cache and read by `ReplayBenchmark D 16`. The runs alternated on a **busy** 32-core
machine (load average 44 to 119), so only large differences count.

| Partitions | | File per partition | Shared files |
| --- | --- | --- | --- |
| 500 | Written, MB/s | 40, 40, 40 | 40, 40, 40 |
| | CPU seconds | 21.2, 23.8, 22.8 | 17.4, 19.5, 21.0 |
| | Cold replay, MB/s | 940, 999, 1,223 | 572, 645, 869 |
| 5,000 | Written, MB/s | 29, 31, 36 | 40, 40, 40 |
| | CPU seconds | 21.2, 24.5, 27.6 | 26.7, 26.4, 28.5 |
| | Cold replay, MB/s | 431, 719, 604 | 221, 243, 248 |

**Decision: a file per partition.** At the target of 500 it replays 40 to 64% faster, for 9 to 22% more of
storage's CPU. Retention deletes its files whole, and its index has an entry per 512 KiB, not one per flush
and partition for as long as the data is kept. Shared files win where a broker has 5,000 partitions that
are *all* written, at three times the target rate: there the serial syncs push back. The targets ask for
each of those, but not for both at once.

## When a segment ends

By size, and when the log start moves into it (`LogState.deleteBefore`). With size alone, a partition with 1 KB a
minute and a week of retention would keep expired records on disk for three months. Kafka rolls by time for
this; the log start needs no clock and no setting, and covers retention by size and DeleteRecords too.

`e9daf0d` added the same rule a second time, in the belief that it was missing. Its test also passed without it.

## Replay

Each read allocated a 1.06 MiB heap window, copied the direct buffer into it, and copied each batch out of
it. It also transferred part of a batch that it could not return. Commit d7ceee7 parses the direct buffer
in place, stops at an index block near the end of the read, and uses eight threads instead of four. The
three were not timed separately.

| 7 GB of 500 KB batches, evicted; idle 32-core machine, alternately | ff25919 | d2e7f8b |
| --- | --- | --- |
| `ReplayBenchmark D 16`, MB/s | 2,227, 2,062, 2,176 | 2,651, 2,994, 3,037 |
| Share of eight parallel direct `dd` reads of the same files | 80, 75, 65% | 82, 95, 88% |

`ConsumerReplayBenchmark` read 4.4 GB of evicted `bulk` history from one broker, with default consumers
that check every record. Cluster and consumers shared an idle 8-core machine, where one direct `dd` read
1.2 to 2.3 GB/s. These runs did not alternate.

| MB/s | One consumer | Four consumers |
| --- | --- | --- |
| Before | 404 | 898, 921, 828 |
| After | 380, 429 | 725, 787, 1,072 |
| `kafka.max_fetch_bytes` of 4 MB instead of 16 MiB | 376 | 559, 591, 591 |
| The same of 1 MB | 151 | 244, 387, 436 |

**Through consumers there is no gain, and the target of 80% is missed**: it is about half. Eight consumers
reached 746 to 990 MB/s, and turning poll pacing off changed nothing. We guessed that smaller responses
would overlap reading with sending; they were slower. A session reads, sends, and waits for the next
request in turn, so read-ahead is the next step. The core loop spends 0.5 s per GB on copies and sends,
which would then cap a broker at 1.9 GB/s.

## Read-ahead

After a response from disk, a cursor now moves to the next offset and reads it at once. The next request
confirms or undoes the move, and records that the log start has passed meanwhile are dropped. Responses above
1 MiB also use one pooled buffer per partition: allocating them from the system was 14% of the loop's samples.

Five cores and a busy disk that `dd` read at 0.7 to 1.2 GB/s, alternately with 9e6881e, in MB/s:

| Variant | One consumer, one partition: before; after | Eight consumers, 36 partitions: before; after | Loop seconds per 5 GB: before; after |
| --- | --- | --- | --- |
| Read-ahead alone | 199, 174, 248; 300, 311, 283 | 789, 881, 897; 620, 777, 734 | 3.4, 3.0, 3.2; 4.1, 3.7, 3.7 |
| With pooled buffers | 234, 214, 228; 362, 384, 380 | 753, 917, 823; 663, 839, 736 | 3.4, 3.1, 3.2; 3.8, 3.3, 3.4 |
| **And only with no read outstanding** | 232, 257, 220; 365, 410, 434 | 868, 916, 899; 846, 692, 850 | 3.1, 3.1, 3.0; 3.0, 3.5, 3.1 |

One partition gains about 75%. Eight consumers lost 6% at the median, for a reason that we did not find.
On an idle 32-core machine, four consumers read 1,203, 1,230 and 1,171 MB/s before, and 1,116, 1,227 and 1,178
with the second variant. Those six figures include 0.5 s for closing the consumers, which the benchmark no
longer times.

**Wrong guess:** that a session waits for the disk. With many partitions it answers after the first read,
and the others continue, which already is read-ahead. A system call trace of one consumer showed a cycle of
29 ms per 16 MiB: 2.5 ms of encoding, 18 ms of transfer into the client's 64 KiB socket buffer, and 8.5 ms
in which the client processes records and has no request outstanding.

The final version, on an idle machine that `dd` read at 2.2 to 2.7 GB/s, gave 566 MB/s to one consumer, 1,458 to
1,549 to four and 1,629 to 1,702 to eight. **That is 73%, so the target of 80% is missed.** The loop's 0.55 s
per GB (from a profile on the busy machine) is probably the next limit. `kafka.network_threads` would move
the copies and sends off it, and was not tried.
