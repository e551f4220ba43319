# A slow region filled the heaps of the others' brokers

Script: `slow-region-exhausts-heap`.

Found by an independent model tester of replication, with 300 partitions and heaps of 512 MiB.

**Cause.** Each group may have 8 MiB in flight, and the only bound on their sum was 512 MiB per peer. The queue keeps entries that the log has already dropped.

**Fix.** Once all peers' queued Raft messages exceed 1/16 of the heap, the window of each group towards a peer with more than its share is one entry. The peer falls behind and gets snapshots. Nothing is dropped, so a slow region still commits while the third is down. At 3/8 of the heap, forwarded proposals included, the session with the longest queue ends.

Forwarded proposals do not count towards the first limit, or a backlog of them would starve the appends behind it.

**Test.** `SlowLinkTest`. The script passes with and without its trigger.

**Cost.** None while the links keep up. Below a heap of 1.3 GiB, an overloaded session can end earlier than before.
