# Verdicts on suspects: recoveries and storage

Independent model testers and reviewers listed these for 0.3.0, mostly from reading. "Simulation" means the production code on simulated disks and networks.

## Confirmed and fixed

| Suspect | Evidence | Entry |
| --- | --- | --- |
| A pending commit exposes an aborted transaction in a recovered partition | Real processes; 2 of 80 seeds | [recovery-exposes-aborted-records](bugs/recovery-exposes-aborted-records.md) |
| After a coordinator's recovery, Java 4 meets its own later epochs | The same cause as the lost commits; the simulation has Java 4, but no run isolated this symptom | [recovered-coordinator-loses-later-transactions](bugs/recovered-coordinator-loses-later-transactions.md) |
| A missing `.state` file keeps the disk id, also `metadata-deltas.state` after a move away and back | Real processes for one file; the check covers every name | [missing-state-file-empties-voter](bugs/missing-state-file-empties-voter.md) |
| A missing last WAL file keeps the disk id | Simulation | [missing-wal-file-keeps-vote](bugs/missing-wal-file-keeps-vote.md) |
| `recover-controllers` from a copy that predates two moves, or three disk replacements | Real processes; simulation | [controller-recovery-elects-empty-replicas](bugs/controller-recovery-elects-empty-replicas.md) |
| A new disk id discards a compacted log | Simulation | [new-disk-id-discards-compacted-log](bugs/new-disk-id-discards-compacted-log.md) |
| Leaders stay in the survivor's region | Simulation | [leaders-stay-in-survivor-region](bugs/leaders-stay-in-survivor-region.md) |
| Crash loop at a bad sector of an open segment | Simulation | [unreadable-segment-block-crash-loop](bugs/unreadable-segment-block-crash-loop.md) |
| A merge hides damage | Real processes | [merge-hides-missing-extents](bugs/merge-hides-missing-extents.md) |
| A scrub takes twice its time | Simulation | [scrub-charges-unread-bytes](bugs/scrub-charges-unread-bytes.md) |
| Link decompression ignores a pause | Loopback sockets | [decompression-ignores-pause](bugs/decompression-ignores-pause.md) |
| Merges count uncompressed bytes | Simulation | [merge-counts-uncompressed-bytes](bugs/merge-counts-uncompressed-bytes.md) |
| A partial copy stays on a full disk | Simulation | [partial-copy-stays-on-full-disk](bugs/partial-copy-stays-on-full-disk.md) |
| `retention.bytes` deletes live keys below level 2 | Simulation | [size-retention-before-finalize](bugs/size-retention-before-finalize.md) |
| A segment of format 2 accepts another partition's batch | Simulation; fixed from the segment's rewrite on | [old-segments-stay-unsalted](bugs/old-segments-stay-unsalted.md) |
| A full `java.io.tmpdir` | Real processes | [full-tmpdir-disables-snappy](bugs/full-tmpdir-disables-snappy.md) |

## Not fixed

- **A volume that is rolled back by less than 100 ms votes.** True by reading, and not run. The node's disk and its outside evidence then equal those after a power loss at the snapshot's moment, after which it must vote; see [restored disks](restored-disks.md). Only evidence that is durable before each acknowledgement would tell them apart: a second synchronous write, on another device, in every commit. The known issue now names the window.
- **`proposeAsLeader` is unbounded.** Refuted by reading for the two callers that were named. `MetadataWriter` refuses changes at 16 MiB or 50,000 pending ones, and `CoordinatorHost` refuses calls at its limits of open calls and uncommitted bytes. A partition's retention, tombstone and seal commands have no limit but their sweep's period. Applying `UncommittedLimit` to them would stop retention on the busiest partitions in an overload.
- **A controller exited in a stall of its disk, on 0.2.1.** Not reproduced. Each of three controllers had its writes and syncs delayed by 8 s for 40 s, by `strace` as in the promise check, while topics were created. None exited, in one run. Every fatal error is logged before the exit, so that exit would have been a signal or an orderly stop.
- **Little heap is left at the replica limit.** Not reached.
