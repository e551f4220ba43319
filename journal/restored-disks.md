# Restored disks that leave no trace

## Problem

Peers stored each other's WAL position on a 100 ms tick. Seeds 1020057 and 1062037 on `0876892` failed
`NO_AMNESIA`: the peers lost power inside that tick, and the restored disk voted. `23a65be` had narrowed
the simulator's schedule around the same window instead of fixing it.

The window was wider than the documents said:

- A gateway commits as a follower and answers its client before any peer hears of its fsync. No way of
  storing what peers *saw* covers that, and `NO_AMNESIA` did not check it: it knew only the leaders' view.
- Two followers exchange no messages, so with the leader down nobody had evidence.
- The 1.5 s wait for former peers started at the first session, even one with the local controller. In an
  isolated region it had passed before any voter was reachable.
- A backup older than a group has no former peers to wait for.

## Options

| Option | Outcome |
| --- | --- |
| The leader fsyncs a follower's position before it commits | Not built: a third fsync per write, and it misses follower-side commits. |
| Reserve positions ahead, and treat a disk behind its reservation as restored | Not built: after a power loss everywhere, every disk would lose its vote. |
| Compare inode numbers or birth times | Not built at first: misses volume snapshots, and copying all directories would disable a cluster. Added later, as a reason to wait: see `bugs/k1-restored-disk-votes.md`. |
| Wait for every former peer without a limit | Breaks promise 3 for any restart during an outage. |
| Queue the position in the WAL before handling its batch | Chosen. Records become durable in order, so it is durable no later than any effect, such as a term's first entry or a promotion. It costs one record of about 40 bytes per received batch, and starts no write. |
| Send the position to idle peers once a second | Chosen. The third region, the local controller and the local brokers become witnesses. A start does not wait for those that share no group. |
| Use the logs as evidence: a starting replica elects only a log as complete as every voter's | Chosen (`ElectionGuard`). The leader's copy is durable before any follower has the entry, so this needs no new record. It costs one round trip in a replica's first election, and 1.5 s if a voter is down. |

The guard is outside Raft and only delays messages, so it cannot break Raft's safety. It has a timeout
because the remaining case is indistinguishable from a restart during an outage; see `docs/architecture.md`.

A resumed machine snapshot has the running boot id, which the old check always accepted. Comparing with the
current position is not enough, since the process writes before it reconnects. It compares with the last
position that it sent to that peer. The simulator cannot copy a process, so only `RollbackTest` covers this.

## The test

The narrowing is reverted, and restores are more frequent. Two schedules are new: a backup a few
milliseconds old with a power loss everywhere while the third replica lags, and a restore while another
region is down.

The old `NO_AMNESIA` cannot be met without the third fsync: if the leader dies between receiving an
acknowledgement and its next write, no disk differs from a run in which it was never sent. It now exempts
exactly that, judged from the leader's WAL position and not from the product's records. The new
`LEADER_COMPLETENESS` has no exemption, and includes follower-side commits.

| Code | Seeds | Failures |
| --- | --- | --- |
| `4412952` | 1 to 4,000 and 10,000 to 19,999 | 0 |
| The same without the guard | 1 to 2,000 | 6: five `NO_AMNESIA`, one `ONE_LEADER_PER_TERM` |

Four seeds then failed `NO_AMNESIA` for one reason (201211 on `6e7b6f3`, 1090 on `6b6816d`, 204353 and 204920 on
`b5049f9`). A new shortcut let a replica with the longer log start a
term on a pre-vote *request*, and the guard passed such requests because Raft refuses them. It now holds them.

Seeds 233686 on `85c3f19` and 239531 on `7f80919` found the next hole. The backup predated the first message
from the only witness, so the start did not wait for it, and the replica followed the current leader before
that witness's hello arrived. Nothing was lost, but a deposed leader could have used it. The guard now holds
all messages while a voter that the start did not wait for is unreachable, with the same timeout.

Wrong guess: we expected `LEADER_COMPLETENESS` to catch the missing guard. An earlier invariant fired in each of these seeds.

A model that wrote none of this read the changed invariants and schedule, and judged them at least as strict.
Seeds reproduce only on their own commit, so each finding above became a case of `RollbackTest`.

## Deposed leaders

On `6a85a4c` a scripted schedule lost an acknowledged write in 225 of 225 runs, and 140,000 random seeds had missed it.
A paused leader resumed, and its append, which Raft rejects, told the guard that the replica had caught up.

Ignoring appends of a lower term fixes that schedule only. A backup from before the election has the deposed leader's
own term, so Raft accepts the append, and the two commit new entries over the lost one without any vote. Acknowledging
is as much a part of a quorum as voting, so the guard now treats both alike: it holds a new leader's append or snapshot
until every other voter has reported a log that ends in no higher term. That costs one round trip after a start. If the
third voter is down, the leader had no quorum without this replica, so the election had the same wait already.

A probe that arrived while the WAL was saturated bypassed the guard; it no longer does.

## Rules in 0.3.0

### Disks that come back different

A replica is (node id, disk id, region, generation), and only that identity votes.

| Disk | Detection | Result |
| --- | --- | --- |
| Empty | It has a new random disk id. | No configuration names it. The controller adds it as a learner. |
| Damaged | Recovery finds a bad checksum in data that had been synced. | It takes a new disk id and keeps its valid data. |
| Restored from a copy | Each peer stores the latest (boot id, WAL position) that it saw of each of the node's last 16 disks, and sends it back at the start of a session. | It takes a new disk id, keeps its data and restarts. |
| Restored by copying files | Also locally: a marker file has another inode number or birth time. | Until they have caught up, its replicas wait for every voter without a timeout, and serve no records without a leader. A complete copy looks the same: if the original has not run since, deleting the file `origin` before the start ends the wait. So does a single-copy recovery. |
| Rolled back to a snapshot of its volume | Also locally, by evidence from outside the volume. | As for copied files. |
| Resumed with its process from a machine snapshot | A peer reports a position that this process never sent to it. | It takes a new disk id. |
| Left over from before a restore of the whole cluster | It reports a boot that the restored disks lack. Either it lacks a boot too, or they have never met it and nodes of both other regions confirm their boots. | Its peers refuse it and keep their disk ids; it exits. Until that confirmation, they take no part in their groups. |
| Full | Free space is below the reserve. | It refuses writes and hands over its leaders; the other two regions continue. It serves reads, and resumes when there is space. |

Three rules protect what a rollback has lost. None adds an fsync to a write.

- Every message carries the sender's position, and idle peers get it once a second. The receiver queues
  it in its WAL ahead of the message's effects, and writes it within 100 ms.
- After its first session with another region, a starting node waits up to 1.5 s for its former peers.
  Each replica waits likewise for a voter that is not among them.
- A gateway commits before any peer sees its write, so a rollback can leave no trace. Until a starting
  replica has caught up with a leader, it therefore elects only a log that is as complete as **every**
  voter's, and follows only a leader whose term no voter's log exceeds (`ElectionGuard`). It waits 1.5 s
  for an unreachable voter, and 6 s for a connected one. A broker waits without limit until it has registered with a controller
  leader, because its group may have been deleted, or recovered from the absent voter alone.

A restore can lose an acknowledged record only if all of these hold:

1. No reachable node has a record of the disk from after the backup. Either all such nodes are down, or
   the backup lacks only the last 1.1 s before the node stopped, or their power failed with it.
2. The record's only other holder is unavailable for the waits above, before it has sent the record again.
3. The restore preserved the files' inodes: it is a snapshot of a volume or machine, or overwrote the files in place (as `rsync` does) with a backup that was taken since the node's last start.
4. No outside evidence shows it: there is none, it was rolled back too, or it is older than the snapshot.

That is a lost disk in one region during an outage in another. No protocol that keeps writing with one
region down can detect it: every reachable disk and process is exactly as if the node had lost power at
the moment of the backup, and in that case the two regions must elect a leader. So while a region is
down, start with an empty disk, never a snapshot.

When the other holder returns, it finds a committed entry whose term differs from the leader's. That replica
stops, keeps its data and is repaired by the operator. Terms follow the wall clock, so
the two histories do not share one; while a clock is behind the current term, they do with a probability of about 0.1%. A holder that
had not yet recorded any conflicting entry as committed, which takes up to 1 s, discards those entries instead.

A resumed process does not know that it is starting, so it does not wait: its rollback is detected at
its first session with a peer that heard from it after the snapshot. Never start two copies of one directory.
