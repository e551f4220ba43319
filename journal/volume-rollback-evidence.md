# Evidence of a rollback from outside the volume

## Problem

A volume's snapshot keeps inodes, so [`DirectoryOrigin`](bugs/k1-restored-disk-votes.md) missed it. With the only witness down, the node
voted and acknowledged records were lost (`k1-volume-snapshot-votes`). The earlier proof assumed that a node sees only its volume and its peers.

## Options

Compared by reasoning; only the chosen ones were built.

| Option | Outcome |
| --- | --- |
| A clean-shutdown marker | Rejected. A stopped node's snapshot contains it. |
| Always wait for both voters | Rejected. One restart during an outage would stop writes until the region returns. |
| A boot count outside the volume | Chosen. It is durable inside first, then outside, and both before the first session. |
| The durable WAL position outside the volume | Chosen, for snapshots of the last boot: one write of 60 bytes per 100 ms, on its own thread, without fsync. A lost write leaves a lower bound, so it cannot accuse an intact disk. |
| Sync that position before each acknowledgement | Rejected. It closes the last 100 ms, but puts a second disk's fsync and failures on every write. |
| The supervisor polls the controller for both | Rejected. It needs a running supervisor and controller, and a report is a second old. The node writes into the supervisor's directory instead. |
| The operator stores them in a ConfigMap | Chosen, because a pod has no credentials and no second durable volume. The mount is optional, so pods start without the operator. |
| Pass the claim's UID to the pod | Rejected. The downward API lacks it, and a late ConfigMap would make an intact disk record the old UID and wait at its next start. The operator instead marks the whole last boot as exceeded. |
| Read the VM generation id from Linux | Its `vmgenid` driver only reseeds the random generator and sends a uevent. So the node reads a file that the user names, as for the volume's UID. Neither was tested on a hypervisor or a cloud volume. |

Evidence deletes `origin.marker`, which needs no space, survives restarts, and is understood by 0.2.1.

## One line was not enough

An independent model tester lost a record by starting on an empty disk and then on a snapshot (`empty-disk-erases-rollback-evidence`): the empty disk
overwrote the only line. The evidence now has one line per disk, and no line ever decreases. One boot count across all disks was rejected, because it
would also accuse the intact volume after a start without its mount, and so stop writes during an outage. The history grows by 60 bytes per disk.

A directory without the file `origin`, as in a snapshot of 0.2.0, ignored all evidence, since deleting that file is the operator's override. New evidence
now creates the file. The override still works, because the start that found the evidence has advanced the boot count.

## The remainder is undecidable

Let a node's *inputs* be its volume, all outside evidence, its clock and its messages. Region b is down, and a and c hold log L.
At time t, a snapshot captures c's volume.

- **Run 1:** c loses power at t. Then a fails. At time u, b and c start.
- **Run 2:** c continues, and a and c acknowledge record r. Then both fail. c's volume returns to t, and its evidence has the value of t:
  it was rolled back too, was not updated after t, or does not exist. At time u, b and c start.

From u on, b and c have equal inputs in both runs while a is down, so they act alike. Run 1 is one region's loss plus restarts, so
they must acknowledge a write within 15 s, at the offset after L. In run 2 that offset is r's. Only waiting in both runs saves r, and that breaks a
promise for a fault that is covered, to survive one that is not: run 2 destroys fsynced data in a second region. So the default waits on any evidence,
and otherwise votes. `machine-snapshot-votes` is run 2.

Two cases rest on a choice rather than on this proof. Evidence that is "not updated after t" could be excluded by the rejected
sync per acknowledgement. And a process that resumes from a memory snapshot could poll the generation id, but reads it only at its start.

Tests: `RollbackCheckTest`, `ProgressRecorderTest`, `KubernetesUpgradeIT`, `k1-volume-snapshot-votes`.
