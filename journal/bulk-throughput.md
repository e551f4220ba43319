# Bulk throughput, replay and overload

**Problem.** Storage alone took 175 to 300 MB/s in 500 KB batches, on a disk that `dd` wrote at
966 MB/s with direct I/O and at 205 MB/s through the page cache.

**Roofline.** Each byte is written twice, to the WAL and to a segment. `dd` wrote 1.0 to 1.8 GB/s on
the test machine, so a broker can take 500 to 900 MB/s. It read 2.0 to 3.6 GB/s. A local cluster puts
three replicas on one disk, which leaves 170 to 300 MB/s.

All series ran on an otherwise idle 32-core virtual machine, old and new commit alternately.

## Direct I/O for large transfers

`StreamingFile` writes the whole blocks of a transfer of 256 KiB or more with `O_DIRECT`, and the
partial blocks at its ends through the page cache, so the file format is unchanged. It reads such a
transfer directly unless `mincore` finds it cached. The same commit (648e1f6) raised the write size to
1 MiB, the read window to 1 MiB and the read threads from two to four; these were not timed separately.

| | Before | After |
| --- | --- | --- |
| `StorageBenchmark D 36 500000 4000 8`, MB/s | 203, 347, 401 | 487, 553, 515 |
| Its CPU seconds per GB | 11.6, 5.3, 4.5 | 3.4, 2.9, 3.3 |
| `ReplayBenchmark D 16`, files evicted first, MB/s | 2,874, 3,299, 3,405 | 1,889, 1,766, 1,878 |

Writes gain 48% at the median and reach the lower end of the roofline. **Replay lost 43%**, and is at
52 to 88% of the same run's `dd`, so it meets the target of 80% in one run of three.

**Wrong guess:** that the page cache is slow as such. Its speed varied sixfold between runs, probably
with whether the virtual machine had touched the memory before. The buffered replay reused pages
that had just been evicted, and had 8 MiB of read-ahead. In one `dd` trial on a busy machine, a cold
buffered read ran at 179 MB/s and a direct one at 903 MB/s. Direct reads stay for that worst case.
The costs: each group that replays the same history reads the disk again, and a busy partition's
data is not in the page cache when it leaves the tail cache. Replay through Kafka clients was not timed.

## Overload exhausted the heap

`bulk` with `producers=90`, `rate=300000`, `warmup.s=3` and `duration.s=7`; three brokers on one disk,
G1, 1 GiB heaps. The clients offer more than twice what the cluster takes, and use 13 to 16 cores.

| | Tag `baseline` | 23a65be, direct I/O | 5dea10f, bounded |
| --- | --- | --- | --- |
| Brokers that ran out of heap | 2, 1, 15 | 1, 2, 1 | 0, 0, 0 |
| Acknowledged messages/s | 39,921, 65,910, unfinished | 84,788, 85,819, 77,615 | 105,100, 130,985, 120,559 |
| Longest wait, s | 43, 24, unfinished | 23, 24, 23 | 17, 14, 14 |
| New leaders | 0, 16, unfinished | 0, 44, 1 | 12, 21, 16 |
| Leadership transfers started | 0, 16, unfinished | 48, 16, 77 | 12, 0, 16 |

The last column is from a separate series, and a broker that dies loses its counts. Every finished run
passed the checker. Reading the code found two defects; no heap dump was taken:

1. The leader measured a follower's in-flight bytes in its retained entries. The other two replicas
   commit, the leader compacts, and the window opens again without any acknowledgement. With 128 MiB
   retained for 36 partitions, the limit of 8 MiB per group was rarely reached. `Progress` now keeps
   its own estimate for compacted entries.
2. Nothing bounded the sum over groups. A follower now drops incoming entries while an eighth of its
   heap waits for storage. It still answers probes. The first version left the resend to the leader's
   timer and broke a test of the bound on uncommitted entries; since 740323f the follower asks for
   them when storage has caught up. The table predates that commit.

**Still open.** Overload should start no elections. In two runs the new leaders equal the transfers,
which a slow disk triggers on purpose. In the third, 21 leaders changed without a counted transfer,
and the cause is unknown.

## The ceiling beside Kafka

`bulk` above its ceiling, without TLS, after 15 s of warm-up. Figures are thousands of acknowledged
messages per second. Sends that were still queued at the drain timeout failed, in both systems.

| Set-up | Stretchlog | Kafka with fsync | Kafka without |
| --- | --- | --- | --- |
| `harness/compare.py`, one 32-core machine and one disk, 300,000 offered for 12 s, alternately | 153, 84, 201 (d2e7f8b) | 118, 157, 89 | |
| Server cores in those runs | 1.9, 1.3, 2.7 | 6.0, 4.6, 2.5 | |
| The same on another machine, without Kafka | 179, 251, 198 (2d81bfd) | | |
| Three 8-core machines, 250,000 offered for 15 s | 115 to 179 in five runs with three [admission rules](produce-admission.md), none the final one | 97*, 115, 147* | 129, 128, 146* |

An asterisk marks the verdict `INCOMPLETE`; the other runs passed. **The target of twice Kafka's rate is
missed.** The ranges overlap, and the medians differ by a factor of 1.3.

What limits it:

- **Not a broker's CPU or its own disk.** With 220,000 offered, separate machines took 191,000 and 206,000,
  with the core loop 44 to 63% busy and the disk 22 to 31%. That puts the loop's limit above 300,000.
- **On separate machines, their network.** It retransmitted 5 to 19% of the bytes at that rate. Beyond it,
  one region starves the other two, and the total falls.
- **On one machine, probably the shared disk**, which takes each byte six times. Both systems varied about
  twofold with the CPUs mostly idle. We recorded no disk statistics there. That variation also weakens the
  case against the congestion flag.
- **The Produce window** needs a minute to grow, so it can limit runs as short as these.

## It is the disk

The harness now records the block device's counters. One idle 32-core machine per series, 300,000 offered,
8 s of warm-up and 10 s measured, alternately:

| Series | System | Thousands of messages/s | Disk writes, MB/s | Disk busy |
| --- | --- | --- | --- | --- |
| 1 | 9e6881e | 242, 243, 240 | 1,579, 1,584, 1,569 | 68 to 77% |
| 1 | eed34d3, with the [adaptive window](produce-admission.md) | 243, 234, 242 | 1,591, 1,533, 1,586 | 89 to 92% |
| 2 | 14e0798 | 249, 242, 272 | 1,628, 1,584, 1,781 | 88 to 93% |
| 2 | Kafka with fsync | 157, 174, 191 | 539, 595, 648 | 96% |

`dd` with direct I/O wrote 1.4 GB/s to a new file and 1.8 GB/s over an old one on the first machine. Every run
wrote 6.5 to 6.6 KB per message, so the ceiling is the disk's rate divided by that. Kafka writes half as much,
and keeps the disk busy with its syncs instead. The ratio of the medians is 1.43.

**Wrong guess:** that the window limited short runs. Replacing it changed nothing. The twofold variation
did not recur, even for the old window, so it was probably the hosts' disks; the earlier runs have no disk
statistics to prove it.

Twice Kafka's rate on a shared disk needs large batches to be written once. Their WAL record would point into
a segment, which would then hold uncommitted entries and need truncation. That changes recovery, and is not built.
