# Storage for several event loops

**Problem.** One loop did all of a broker's work, and storage assumed it: positions, checkpoints, ids and memory limits
were plain fields. Several replica loops must share one WAL, one checkpoint file and the heap, without a new disk format.

## Positions

Raft needs a position from each write, synchronously.

| Option | Outcome |
| --- | --- |
| A lock per record, and global positions everywhere | The simplest. But a descheduled holder stalls every loop, and the odds grow with 133,000 acquisitions a second. Not built. |
| Loop-local sequences everywhere | The first design. The detection of restored disks sends positions to peers, and needs the global ones. It would have needed a second interface. |
| **Loop 0 submits each record and has global positions; other loops submit batches and have local sequences** | Chosen. A node with one loop numbers its records as before. A peer's position, which loop 0 writes, precedes the effects of that peer's messages on other loops. |

## Background writes

The design had one node-wide queue whose completions return to the submitting loop. Only the checkpoint file needs
mutual exclusion, and no order between loops matters, so each loop kept its own queue and the file got a lock. That adds no
concurrent queue, and a loop that waits for space does not block one that is deleting a topic.

It also exposed a trap. A commit that finds the disk full leaves the first blocks of its frame. The single queue
repeated the same frame over them. Another loop writes a *different* frame at that position. If a power loss tears it, the old
sectors fill its holes with valid checksums, and recovery accepts a mixture. The file is now truncated and synced before the commit that follows a failed one
(planted bug `torn-checkpoint-frame`).

## Replay start

A commit stores the minimum over all loops. Two things followed that the design had not foreseen:

- **An idle loop cannot checkpoint from its one-second tick.** At 150 MB/s the WAL grows by more than half an interval in a second,
  and the pressure starts at 1.25 intervals. The WAL thread notifies every loop 32 times per interval instead.
- **Shutdown needs two rounds.** Loop 0 checkpointed before loop 1 had submitted its last batch, so a clean stop left WAL
  to replay. The crash test with a random number of loops per start found it at its second seed.

## Checks

`CrashRecoveryTest` runs its model with three loops and a power loss at every disk operation, and with one to four loops
drawn at each of 720 starts. `SeveralLoopsTest` scripts the schedules above. `WalQueueTest` runs the queue under Lincheck,
and `ConcurrentLoopsTest` runs everything on real threads.

Lincheck restores the objects that existed before an interleaving, so results cannot be collected for later assertions, and
it calls `equals` on receivers, which AssertJ refuses. The test uses JUnit's assertions.

## Rules in 0.3.0

### Event loops

Each loop that owns groups has its own checkpoint slices, write buffer, tail cache and extent files. All loops share
the WAL and the checkpoint file. Nothing on disk names a loop, so their number can change at any start.

| Shared | Rule |
| --- | --- |
| WAL | A loop submits its records once per iteration. The WAL thread starts the next write itself, and notifies only the loops that wait. |
| Replay position | The oldest over all loops. A stuck loop therefore raises the pressure, and stops all writes after two intervals. |
| Write buffer, tail cache | A loop writes or evicts while the sum exceeds the limit and it holds more than an equal share. One busy partition can use the whole limit. |
| I/O errors | The first one stops all loops. |
