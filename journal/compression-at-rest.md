# Compression at rest, and of backfill

Both are built, but only tests enable them. With both on, the storage and partition tests, `SimulationTest` and the cluster run below
passed. The simulator's other scenarios, the planted bugs and the system tests have not run with them. Enabling needs those runs,
a setting, metrics, and a call of `Compression.loadLibrary` at startup.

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
| When | A rewrite after the segment closes, with compaction's copy and swap (`SegmentCopy`) | In the write buffer: it would also save disk bandwidth, but changes extents, checkpoints and recovery. Not built. |
| Reader | A view that presents the file as raw bytes (`BlockReader`), so one reader verifies batches in both formats | A second reader would repeat the checks and the handling of damage |
| Large batches | A block decodes to at most 1 MiB, and a batch may span blocks | One block per index block: compaction can produce an 80 MiB batch, so a header could claim that much, and a read would hold three copies |
| Scrub | Decodes, and checks every batch | Checking only block checksums is cheaper, but is a second path that proves less |
| Native library | Loaded at startup; a failure is fatal unless the temporary directory is full | Loaded at first use, a `noexec` temporary directory would stop every broker just after `upgrade finalize`, when rollback is no longer possible |
| Backfill | Each chunk is compressed on a worker, whatever its stored form | Sending stored blocks unchanged saves the CPU of two encodings and the target's temporary raw copy. Not built: the target needs a second way to write segments, and a returning region's gap is mostly in raw segments anyway. |

A chunk holds one partition, so its size reveals nothing about another topic. Requests grow by the last response's ratio, up to 4,
because a transfer is sized to take a few round trips on the link.

## What the tests found

- The copy turned damage into a gap by the index summary, an eighth of a segment, if the full index was not cached. Compaction had
  that flaw before; compression reads every segment, which exposed it. The copy now loads the index first.
- Recording that a segment is incompressible took space from a full disk, which then made a compaction fail. The mark now stays in memory there.
- In the cluster run, segments that backfill had extended up to their successor stayed raw, because only a new segment queued its log.
- A raw segment accepts a misdirected sector whose batches are aligned with it, because no checksum covers a batch's position. See
  [misdirected-writes.md](misdirected-writes.md).
