# Elections repeated during an overload of the disks

From [a run with limited disks](../heap-and-disk-limits.md#overload-of-the-disks), in which the survivors of a cut acknowledged little for 14 s.

- **Cause:** under backpressure, `FlushScheduler` withheld every report of durability. A request for votes and each vote wait for one, so an election took two periods of backpressure, timed out and started again.
- **Fix:** durable terms and votes are reported at once. That includes the replica's earlier entries, which an election needs too. Later entries wait as before.
- **Test:** `SlowDiskTest.electionDoesNotWaitForTheCheckpointsOfTheSurvivors`.
- **Cost:** a node under backpressure can now win an election, and then commits at its disk's pace.
- **Remains:** a vote waits behind the WAL's own queue, and the new leader's first commit for up to three periods. The run with real processes was not repeated.

Seconds from the leader's power loss to its successor's first commit, in simulation, over six seeds:

| Time of each background task | Before | After |
| --- | --- | --- |
| 100 ms | 0.6 to 0.7 | 0.6 to 0.7 |
| 500 ms | 1.1 to 2.6 | 1.1 |
| 1 s | 2.1 to 7.1 | 1.1 to 2.1 |
| 2 s | 12.1 to 24.1 | 2.1 to 6.1 |
