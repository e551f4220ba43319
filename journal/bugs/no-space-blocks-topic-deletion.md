# A broker without a free byte never learned that a topic was deleted

Found by an independent model tester of storage.

**Causes.** A broker acts on metadata only once it has stored it, and that write found no space or waited behind segment writes that found none. Later, when its preallocated WAL files were used up, the WAL's health check also ended its sessions with the controllers.

**Fix.** Small files have their own queue, and take space from an 8 MiB file (`SpaceReserve`), which takes back what they leave. A broker whose WAL waits for space leaves its groups but keeps its sessions.

Acting before storing was rejected: after a crash the old image would reopen a deleted replica, empty, as a voter. A reserve of several files was rejected because each small write would lose the rest of a file to other writers.

**Tests.** `FullDiskTest`, `WalTest.smallFileIsReplacedRepeatedlyWhileSegmentWritesWaitForSpace`. The script passes with and without its trigger.

**Cost.** 8 MiB per node. Another process can still take the released blocks in the instant before the write, and a metadata snapshot above about 7 MiB does not fit.
