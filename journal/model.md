# Model-checking follower commit, gaps and moves

**Problem.** Follower-side commit and gaps are both departures from Raft. An earlier model of them had
three fixed voters and three terms, too few for the commit of an old-term entry, and no membership
changes.

**Design.** Message queues make the state space explode. A leader's log only grows, so
`model/replication.pml` keeps one log per term and lets a replica receive any prefix of it at any
later time, with or without its data. That stands for every loss, delay, duplicate and reordering.
Elections are one step, and writes are durable at once. The simulator covers what that leaves out.

| Bounds | States at first | States with dead match indexes cleared | Result |
| --- | --- | --- | --- |
| 3 terms, 3 entries | 893,156 | 234,563 | passes |
| 4 terms, 3 entries | 12,681,830 | 1,677,278 | passes |
| A move; 1 term, 4 entries | 1,059,908 | 1,059,650 | passes |
| A move; 2 terms, 3 entries | 8,889,811 | 2,682,506 | passes |
| A move; 2 terms, 4 entries | over 87,000,000, stopped after 53 minutes | 67,215,577, in 56 minutes and 10.8 GB | passes |

A match index is never read again once its leader has left the term or committed past it. Clearing it
merges only equivalent states, so the search stays exhaustive; bitstate hashing was not needed.

| Planted bug | States until an assertion fails |
| --- | --- |
| The read index is the commit index | 6 |
| A snapshot discards the uncommitted suffix | 2,451 |
| The old replica is deleted while a new voter has a gap | 269,050 |
| A follower commits an entry of an earlier term | 290,631 |
| A joint quorum ignores the old voters | 483,754 |

**What went wrong.** The first version chose replica, term and operand in one process, with 192
choices per state; Spin also refused its jumps out of `d_step`. One process per (replica, term) with
the guard first fixed both.

## Searches of 0.3.0

### Models

Spin searches each configuration exhaustively, and finds each of 20 planted bugs.

| Command | Bounds | States | Errors |
| --- | --- | --- | --- |
| `model/check` | 3 terms, 3 entries | 234,563 | 0 |
| `model/check` | A move; 1 term, 4 entries | 1,059,650 | 0 |
| `model/check` | 2 transactions, 2 delayed requests; protocol versions 1 and 2 | 375,141 and 159,167 | 0 |
| `model/check --large` | Pipelined batches; 3 transactions, 2 abandoned connections | 6,673,077 | 0 |
| `model/check --large` | 3 transactions | 4,309,712 and 3,179,880 | 0 |
| `model/check --large` | 4 terms, 3 entries | 1,677,278 | 0 |
| `model/check --large` | A move; 2 terms, 3 entries | 2,682,506 | 0 |
| `model/check --largest` (56 minutes, 11 GB) | A move; 2 terms, 4 entries | 67,215,577 | 0 |
