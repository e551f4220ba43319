# Sectors at a wrong position

## Problem

The segment fuzzer copies sectors within a file. With batches that fill a sector exactly, the copy was a valid batch, and a read of the
overwritten offset returned the next one: a silent skip, since holes are normal in a compacted log. A foreign header alone did the
same, because a batch outside the read's range is skipped without a check of its body. A compressed block named its position but not its file,
and the index files of all segments shared one stamp.

## Options

| Option | Result |
| --- | --- |
| Require consecutive offsets | Wrong for compacted logs, and no segment records whether it has holes. It also accepts another partition's batch with the same offset, which round-robin producers of equal records make likely. |
| A checksum per index block, in the checkpoint | Every small read would have to read 512 KiB, and the last block's checksum changes with each append. |
| Store the log id and the position before each batch | 16 more bytes per batch, and every position and size changes between replicas of different formats. |
| **XOR the existing header checksum with a hash of a per-file salt and the position** | Chosen. No byte more, two multiplications per batch. A misplaced header passes with probability 2^-32. |

The salt comes from the disk id, the boot count and the file id. The log and file ids alone would repeat between two nodes on one device, and
after a crash, which reuses the ids of unrecorded files. An extent uses the salt and position of its segment file, so a merge still copies bytes without parsing them.

A compressed block's header is salted, but the batches in its payload are not: the header's checksum covers the payload's, and a payload
stays valid when it is copied to another file.

## Files without a salt

0.2.1 must read every file until `upgrade finalize`, so those files keep their checksums, and the reader uses offsets instead (`OffsetOrder`).
A batch that starts where its predecessor ended is accepted at no cost. Otherwise the headers of the whole index block are read, and their
end offsets must ascend strictly within the block's range. A batch from elsewhere in the log either lies outside that range, or occurs twice in the block.
Checking only the batches that a read passes would miss a higher offset: the read stops there, and reports a hole before it.

A batch of another partition whose offsets fit into the overwritten range cannot be detected in such a file. The result is, byte for byte, the file that
0.2.1 would have written had a producer sent that batch, with the same index. The active file is therefore closed when the format is raised.

## The first version lost a record

`UpgradeTest` lost a key on one replica. The scan of a block reads the file again, and all reads of a thread share one buffer. A read
that began in the middle of a compacted, unsalted block then copied another batch of the same size from that buffer, with a valid CRC, and
compaction took it for a later record of that key. The simulated disk allocated a buffer per read, so no test saw it. The reader now reloads
its window after a scan, and the simulated disk erases a window at the next transfer: three cases of `MisdirectedWriteTest` fail without the reload.
