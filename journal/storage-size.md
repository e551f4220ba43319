# Storage at 8 TB

**Problem.** Seven days at peak are 8 TB per broker: 62,500 segments and 16 million index blocks. 6a85a4c kept every block
in memory, 370 MB, and again in encoded form, and read them all at the start. At 4 MiB/s a scrub pass took 22 days.

## The index

| Option | Why not |
| --- | --- |
| Larger blocks for old segments | A seek would read up to 16 MB, and one flipped bit would cost as much. |
| Only a range per segment in memory | Retention, sizes and timestamp searches would become asynchronous. |
| The index as a footer of the segment | It saves a file, but the write would have to exclude merges into that file. |
| **A summary in memory, and the full index in a file** | Built. The others were not. |

A summary is an ordinary segment record with fewer blocks, so all queries work on it unchanged, and it replaces an index
file that is damaged. The reader loads the full index first, which keeps seeks and damage at 512 KiB.

`LargeDirectory` generates the metadata and sparse files of 5,000 partitions. Heap in use after opening, with ZGC:

| Variant | Heap, MB | Open, s |
| --- | --- | --- |
| Summary blocks of at most an hour; every last segment full; busy machine, 6 MB when empty | 126, 128 | 2.0, 2.1 |
| Two hours, and the checkpoint's values as arrays instead of messages (not measured apart) | 101 to 111 | 2.3 |
| The same, with last segments filled to all degrees; idle machine, empty page cache; above an empty directory's heap | 65 to 71 | 1.7 to 2.1 |

The second row is the worst case: a growing segment keeps its whole index in memory. Reads add up to 25 MB of cache. The
checkpoint file has 25 MB, and up to twice its content plus 16 MiB before it is compacted. A slice writes only the records
of segments that changed, and a compaction copies no more bytes than were written since the last, so neither grows with
the stored bytes on average.

A directory of 6a85a4c converts at 32 segments a second once its format version is raised: 33 minutes for 8 TB.

## The scrub

The rate is now the stored bytes over five days, if that exceeds the setting: 18.5 MB/s at 8 TB. The pause after a step
also ignored the time of the read, which at 10 ms per MiB would have added a day.

Deriving the period from each topic's retention was rejected: a pass per retention period reads as fast as producers
write, which for a topic with an hour's retention costs much and protects little.
