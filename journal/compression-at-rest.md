# Compression at rest, and of backfill

## Problem

Disks are the largest cost at the target's size, and default producers send one uncompressed record per batch.
A batch compresses badly by itself, so the server has to compress across batches.

## Unit and level

From a prototype on one-record batches of synthetic 950-byte JSON events. Times are thread CPU on a busy machine, so only indicative.

| Unit at zstd level 1 | One batch | 16 KiB | 64 KiB | 128 KiB | 512 KiB |
| --- | --- | --- | --- | --- | --- |
| Ratio | 1.31 | 3.28 | 3.72 | 3.82 | 3.96 |
| Time to decode | 4 µs | 21 µs | 67 µs | 116 µs | 420 µs |

Levels 3 and 6 gave 3.88 and 4.05, at 174 and 68 MB/s against 377. The unit is the index block of 512 KiB, which already is the
unit of damage and retention, so the index only gains a file position per block.

One run of a local cluster with `values=freight-json`: 3,500 messages/s of 1,064 bytes into one partition, three Java producers
whose batches had several records, and a region cut off for 43 s. All checks passed. Speed and CPU were not measured.

| | Before | After | Ratio |
| --- | --- | --- | --- |
| A closed segment | 134,223,580 bytes | 39,007,151 | 3.44; 0.29 per payload byte |
| The region's backfill | 171.6 MB | 49.7 MB | 3.45 |

## Decisions

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| When | A rewrite after the segment closes, with compaction's copy and swap (`SegmentCopy`) | It remains for raw segments; new writes are [compressed first](#before-the-first-write). |
| Reader | A view that presents the file as raw bytes (`BlockReader`), so one reader verifies batches in both formats | A second reader would repeat the checks and the handling of damage |
| Large batches | A block decodes to at most 1 MiB, and a batch may span blocks | One block per index block: compaction can produce an 80 MiB batch, so a header could claim that much, and a read would hold three copies |
| Scrub | Decodes, and checks every batch | Checking only block checksums is cheaper, but is a second path that proves less |
| Native library | Loaded at startup; a failure is fatal unless the temporary directory is full | Loaded at first use, a `noexec` temporary directory would stop every broker just after `upgrade finalize`, when rollback is no longer possible |
| Backfill | Each chunk is compressed on a worker, whatever its stored form | Replaced by [unchanged blocks](#backfill-of-unchanged-blocks). |

A chunk holds one partition, so its size reveals nothing about another topic. Requests grow by the last response's ratio, up to 4,
because a transfer is sized to take a few round trips on the link.

## What the tests found

- The copy turned damage into a gap by the index summary, an eighth of a segment, if the full index was not cached. Compaction had
  that flaw before; compression reads every segment, which exposed it. The copy now loads the index first.
- Recording that a segment is incompressible took space from a full disk, which then made a compaction fail. The mark now stays in memory there.
- In the cluster run, segments that backfill had extended up to their successor stayed raw, because only a new segment queued its log.
- A raw segment accepts a misdirected sector whose batches are aligned with it, because no checksum covers a batch's position. See
  [misdirected-writes.md](misdirected-writes.md).

## Before the first write

A rewrite saves space but adds device writes. Compressing in the write buffer has one difficulty: a checkpoint transaction is built on the loop before its writes
run, and now needs stored positions that are known only after compression.

| Option | Result |
| --- | --- |
| Compress on the loop | A slice of 16 MiB would stall it for about 50 ms, by the rates above. Not built. |
| Compress on the background queue | All loops share its one thread, which would limit a node to about 280 MB/s. Not built. |
| Keep logical positions, and leave holes in sparse files | No change to the index, but each small extent becomes a write of its own. Not built. |
| **Workers compress, and the loop assigns positions in the order of submission** (`WriteOrder`) | Chosen. A transaction is captured as before, and gets its stored positions in its turn. Nothing is shared between threads. |

The [measured](../docs/performance.md#compression) device writes fell from 2.8 to between 1.7 and 1.9 per payload byte. The raw WAL is most of the rest. The figure is the machine's
written bytes over the acknowledged values, at a mean of 1,032 bytes. The run with 1.7 acknowledged a backlog after a stall of 4.5 s, so its WAL writes were larger.
The gains of link compression and of this change were not measured separately in CPU.

An incompressible partition returns to raw files instead of storing raw blocks, which would cost two more copies and a checksum per write, and whole-block reads.

Compression changed the premise of tests that fill a disk or a cap with repeated bytes; they now use random ones. It also shifted the timing of
segment writes, so that one planted bug was no longer caught, and `PinnedProducerTest` missed its bound under packet loss in 2 of 12 seeds, one of them the test's.
A later change shifted the timing again, and the test passes. That miss was not traced.

## Backfill of unchanged blocks

A response carries the zstd payloads of segment blocks. The source still decodes and verifies what it reads, so damage becomes its own gap, and compresses only batches outside whole
blocks of 32 KiB or more. The target decodes and verifies each block, indexes its batches as any others, and passes the payload to the write buffer as a hint. There is
no second way to write a segment: a block that overlaps covered offsets or a boundary of the index is compressed again. Its gain in CPU was not measured.

Four transfers of 2 MiB per source would limit a fast link, since a transfer takes two round trips and now has a third of the bytes. Their number grows with the window, to 16. That was not measured either.

## Rules in 0.3.0

### Compression

From format version 3, batches are compressed with zstd level 1 before their first write to a segment or an extent. The WAL stays raw.
`storage.compression: none` in a region's `tuning` turns that off; compressed segments stay readable. Clients get identical bytes.

| Mechanism | Rule |
| --- | --- |
| Write | Four threads compress each write into blocks, and decode and compare each block. A merge copies blocks unchanged. |
| Incompressible data | After 64 KiB of a partition's writes have shrunk by less than a tenth, it continues in raw files, until a closed one proves compressible. |
| Rewrite | A closed segment is rewritten if four sampled blocks show that it would shrink by a tenth: a raw one, such as from before the upgrade, or one that was written in small pieces. The copy is synced, then one checkpoint transaction swaps it in. |
| Pace of rewrites | 16 MiB/s plus twice the rate of segment writes. They wait above a pressure of 0.1 unless less than 4 GiB are free, and may use half of `minFreeBytes`. |
| Sizes | `retention.bytes`, `segment.bytes`, the dirty ratio and `topic describe` count bytes before compression, so replicas agree. DescribeLogDirs shows bytes on disk. |
| Reads | I/O threads decode whole blocks, into a cache of heap / 32, at most 128 MiB. The scrub bypasses it. |
| Damage | A block with a wrong checksum, size or position makes its index block a gap. |
| Compaction | Writes compressed segments itself. |
| Backfill and moves | Send stored blocks of 32 KiB or more unchanged, and compress the rest into blocks. The target verifies them and stores them as they are. |

Each index block starts a block in the file. A block decodes to at most 1 MiB, so a larger batch spans several.

| Block bytes | Field |
| --- | --- |
| 0-3 | CRC32C of bytes 4-48, salted |
| 4 | Codec: 1 for zstd, or 0 if the block did not shrink |
| 5-12 | CRC32C and length of the payload |
| 13-24 | Decoded length, and its position in the raw file |
| 25-48 | First offset, end offset and maximum timestamp of its batches |
| From 49 | Payload |

Your ratio is `segment_compression_output_bytes_total` divided by `segment_compression_input_bytes_total`. Performance has measurements.
