# A file per partition, or shared files; and replay

**Problem.** A checkpoint syncs one file per dirty partition, and each write is small. Sorted files that
partitions share need one sequential write and one sync, but scatter a partition's history.

The next section is the first decision, which was wrong. [The cliff](#the-cliff) has the present design.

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

## The cliff

**Wrong guess:** that many partitions and a high rate never coincide. Every returning region has both. On
6a85a4c the survivors of `dense-return` waited 10 s at the return, and `triple` at 40,000 messages/s collapsed.
A checkpoint synced 5,000 files in turn, released no WAL before the last, and at 512 MiB all writes stopped.

**Roofline.** Memory M for P partitions gives writes of about 2M/P: 50 KB at 5,000. A disk of 125 MiB/s and 3,000
IOPS breaks even at 43 KB per operation, and a write with a sync takes three or more. Larger writes need either
more memory or another pass over the data, as in an external sort.

### Six designs

All but the first have the continuous checkpoint of 5cfaedb, so the second row is about that commit's own gain; its write
buffer is also half as large again. Commit 9ea6f0e has them behind a system property; the next commit removes the losers.

| Design | Batches of a slow partition |
| --- | --- |
| 6a85a4c | Its own file; syncs in turn |
| Concurrent syncs | Its own file; up to 64 syncs at once |
| `syncfs` | Its own file, through the page cache; one `syncfs` per slice |
| Extents | A shared file, for ever |
| WAL as data | Stay in the WAL file, which is never reused. The prototype recovers only from a clean shutdown. |
| **Merged extents** | A shared file, then copied to its own at about 512 KiB |

Each cell is the range of three 4-core virtual machines, each of which ran all designs, in a rotated order. They have
ext4 without a journal and a 6 GiB heap. `StorageBenchmark` wrote 1 KB batches from a cold JVM.
`ReplayBenchmark D 16` followed with an empty page cache. `CleanupBenchmark` ran once: it expires nine logs of ten and
compacts the tenth. Its file sizes include the WAL, about 500 MB where that is reused.

| 5,000 partitions, 40,000/s for 30 s; 125 MiB/s, 3,000 IOPS | MB/s | Commit p99, ms | Device GB | Replay, MB/s | Cleanup, s | MB left for 60 live |
| --- | --- | --- | --- | --- | --- | --- |
| 6a85a4c | 33.5 | 3,687 to 4,037 | 2.8 | 121 to 123 | 10.8 | 772, for 50 |
| Concurrent syncs | 40 | 85 to 89 | 3.3 | 113 | 13.1 | 639 |
| `syncfs` | 40 | 231 to 296 | 3.2 | 95 to 97 | | |
| Extents | 40 | 11 to 19 | 3.0 | 128 to 130 | 4.8 | 1,291 |
| WAL as data | 40 | 18 to 38 | 1.6 | Unfinished in 25 s | Unfinished in 25 s | |
| **Merged extents** | 40 | 13 to 16 | 3.2 | 126 | 5.4 | 1,052 |

| 5,000 partitions, 133,000/s for 20 s; no cap | MB/s | Commit p99, ms | Device writes, thousands | Replay, MB/s | Cleanup, s | MB left for 133 live |
| --- | --- | --- | --- | --- | --- | --- |
| 6a85a4c | 67 to 102 | 6,472 to 11,430 | 97 to 145 | 322 to 1,717 | 6.9 | 858, for 74 |
| Concurrent syncs | 131 to 133 | 96 to 360 | 138 to 295 | 1,163 to 1,592 | Unfinished in 25 s | |
| `syncfs` | 131 to 133 | 32 to 408 | 71 to 141 | 1,165 to 1,727 | | |
| Extents | 116 to 133 | 83 to 2,968 | 19 to 46 | 377 to 478 | 3.1 | 2,205 |
| WAL as data | 133 | 106 to 207 | 36 to 47 | Unfinished in 25 s | 5.6 | 2,910 |
| **Merged extents** | 133 | 44 to 209 | 32 to 69 | 400 to 543 | 4.5 | 1,711 |

The limit of 25 s includes 8 to 25 s of JVM start, so a single unfinished run says little. At 33,000 partitions and 40,000/s
without a cap, 6a85a4c stopped after 12 s and did not resume within the run; all others held the rate, and WAL as data
replayed at 94 to 144 MB/s against 160 to 337.

- **WAL as data** halves the bytes, but replay takes a read per batch, the index an entry per batch, and retention
  frees nothing while one topic keeps its records.
- **Extents** that stay replay at a third of the speed, need 160 million index entries for 8 TB, and also need a
  garbage collector. That collector would be the merge.
- **`syncfs`** flushes a slice in one burst, which the WAL waits behind. It also syncs other programs' files.

These runs end while most of the merged design's data is still in extents. That flatters its writes, and understates its
replay and cleanup; no maintenance step ran to merge the rest. So the two finalists ran longer, on 100c693:

| Load | Concurrent syncs: p50; p99, ms | Merged extents | Device GB | Device writes, thousands |
| --- | --- | --- | --- | --- |
| 5,000 partitions, 133,000/s, 100 s, no cap | 1.3 to 1.7; 7, 98, 224 | 1.2 to 1.3; 6, 8, 8 | 31; 38 | 1,125 to 1,578; 342 to 350 |
| 5,000, 40,000/s, 150 s, capped | 27 to 34; 110 to 136 | 1.0 to 1.3; 19 to 24 | 13.8; 17.1 | 447; 346 to 362 |
| 33,000, 25,000/s, 50 s, capped | 38 to 40; 303 to 334 | 1.1 to 1.4; 8 to 10 | 3.7; 3.6 | 135; 125 to 136 |

The first row's 13 GB replayed at 2,031 to 2,396 and at 1,663 to 1,978 MB/s; eight `dd` read 1,942 to 3,096.

**Decision: merged extents.** They cost 23% more bytes and, while a tenth of the data is in extents, a fifth of the
replay speed. In return the latency no longer depends on partitions or IOPS, and history, retention, compaction and
the index stay per partition. An extent is only a byte range of a segment file that is stored elsewhere, so a merge is a
copy and changes no index. Concurrent syncs remain as format version 1, which 6a85a4c can open.

Merges read from the page cache in all these runs. With the cache dropped every second, 25,000/s on the capped disk had
a p99 of 4 and 8 ms, and read 0.7 bytes per byte. The storage
threads, the loop and the collector took 6.4 µs per scheduled batch together, in one profile on a busy machine.

### Pushing back

A slice now advances the replay start, so WAL is released continuously. From an idle start, though, all groups begin
in the same few megabytes, and nothing is released until the last of them. So at the limit each slice admits half of its
share of the interval, whatever it released.

**A bug of the first version:** the share assumed full slices. At saturation, large unapplied entries made slices of one
group, which admitted the share of twenty, and the WAL grew to about six intervals. The count of checkpoints in the bulk
runs showed it. The share is now that of the groups captured.

**Overload.** With 133,000/s offered to the capped disk, 6a85a4c took 39 MB/s (its pauses were not recorded). The new code took
54 MB/s for 85 to 110 s, while its merges fell behind, and its longest pause between commits was 1.6 to 2.9 s in five runs.
We guessed that the write buffer overshot; applying batches only below the limit did not help. The pause follows the WAL's
own queue, which a slice must wait for, and which the benchmark fills to 128 MiB. With a rate limit in the process, one run
each, it was 2.0 s, and 0.8 s with 16 MB outstanding. So the sources must yield to the pressure; storage alone bounds memory.

Group states are the other cost per partition. With 30 KB each, about 15,000 producers over 50 topics, a checkpoint is
150 MB. The interval now grows with that size. At 30,000/s on the capped disk the p99 was 4,846 to 10,882 ms on 6a85a4c
and is 41 to 44 ms; the longer interval was not timed apart from the extents.

### In a cluster

`triple` at 40,000 messages/s with stock clients, on 8-core brokers with 6 GiB heaps. Every run passed the checker.
Acknowledgement p50; p99 of the worst region, in ms:

| Machines, commit | 500 partitions | 5,000 partitions |
| --- | --- | --- |
| First set, 78a58ed | 153; 665 | 494; 20,021 |
| Second set, cffd8ab | 228; 560 and 189; 439 | 1,038; 20,513 |
| Third set, cffd8ab | 113; 240 | 279; 885 and 399; 2,644 |

**The collapse of storage is gone, but 5,000 partitions are not as fast as 500.** In the first run the sampled pressure stayed
below 0.05, the WAL near 270 MB and the disk 12% busy. The event loop is the limit: a WAL write of 1 ms was noticed after
10 to 85 ms, a Produce took 130 to 290 ms, and the Produce windows then admitted less than the busiest producers sent.
Storage had about 12% of the loop's Java samples, the Raft entry rings 10%, producer state 9% and Fetch 13%.

The second set showed a fault of the new checkpoint. A slice takes about eight turns of the loop, so with such turns the slices
fell behind, and the pressure reached 0.67. Up to eight now overlap. That change was tested in simulation only.

Power was cut to all three brokers at once, four times in a run at 20,000/s on 5,000 partitions (78a58ed; ext4 with a journal).
All 2.8 million acknowledged messages were read back, and no broker reported damage.

### Writing large batches once

Large batches bypass extents and are still written twice. With 500 KB batches on 36 partitions, 6a85a4c took 686 to 842
MB/s, 9ea6f0e 593 to 824 in nine runs, and WAL as data 947 to 1,152. But after the cleanup the latter kept
8,041 MB for 416 live, against 850 for 344.

The alternative keeps a file per partition: a commit appends each payload to its partition's file and syncs those
concurrently, and the WAL holds only references. f61f2c3 prototypes just that I/O. Three benchmarks shared the disk of an
idle 32-core machine, alternately; MB/s of each:

| Batch | Written twice | Written once |
| --- | --- | --- |
| 500 KB | 425, 330, 288 | 274, 423, 437 |
| 50 KB | 366, 309, 330 | 181, 187, 192 |

The ranges overlap at 500 KB, and at 50 KB the syncs cost more than the bytes save.
**Neither is built**, so on a disk that limits bandwidth, bulk stays at half of it.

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

## Rules in 0.3.0

### Extents

A partition with at least 256 KiB to write gets a write and a sync of its own segment. The batches
of all others become **extents** of a shared file, with one write and sync per 2 MiB. The cost of
releasing WAL therefore follows bytes, not partitions.

A **merge** later copies a segment's extents into the segment file, oldest first, and a shared file is
deleted with its last extent. Each 512 KiB of new extents pays for one merge. No checkpoint waits for
merges, and they yield to a burst of writes. An idle node merges the rest within an hour.

### Index

A segment's sparse index has one **block** per 512 KiB. When the segment stops growing, the index
moves to a file. Memory and the checkpoint keep a **summary** with one block per eighth of the segment
or per two hours. Retention uses the summary. Reads load the file into a 25 MB cache, and use the
summary if the file is damaged.
