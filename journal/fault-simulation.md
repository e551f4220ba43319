# The whole-cluster fault simulation

## Problem

Each layer had its own randomized test, with the layers above replaced by a script. Nothing ran the controller's decisions against real replicas under faults, and nothing checked "durable in two regions" against the disks.

## Decisions

**Ask the disk, not the code.** The first plan compared Raft indexes with the WAL's durable position. That trusts the code under test, and gives false alarms when a write is split. Instead each batch carries a marker, and the simulated disk scans its synchronous writes for markers. That is cheap enough for every batch. It cannot see a copy that is dropped later, so real recovery also runs on the durable content of the disks after snapshots, moves and fault periods. At about six per seed, these audits take 7% of the CPU time.

**Check only the node that ran.** After a step, the checkers look at one node's groups and advance cursors. Together they take 10% of the CPU time. The rest of the profile is flat: no method has more than 6%.

**A random subset of fault kinds per seed**, so that some seeds consist almost entirely of one rare pair.

**Go from chaos straight into one outage.** Checking the 15 s promise from a healthy cluster would have missed bug 2.

**Planted bugs are patches** that `run-seeds --plant` compiles in a temporary directory, so production code has no switch for them.

## Bugs found in production code

| # | Bug | Kind | Found by | Fix |
| --- | --- | --- | --- | --- |
| 1 | A granted permit waited for a lost disk in another region to be rebuilt, and the rebuild waited for the permit. | Deadlock | The ninth seed | Replacing a lost replica ignores permits: it removes no copy. |
| 2 | A leader never sends a replica the entry that removes it. A move's source therefore had no leader and refused its clients until the controller ended the move, which needs all three regions. A target without a configuration served empty reads. | Unavailability | The first 200 seeds | Such a replica is *detached*, and forwards like a broker without one. One that was down asks the leader. |
| 3 | A move did not end if its target was being decommissioned and another region had lost its disk. | Deadlock | 1 of 6,000 seeds | Two in-sync voters suffice when the third awaits replacement. |
| 4 | Peers remembered one disk per node. A backup restored after a start on an empty disk went undetected, and voted. | Data loss | Reading, while deciding what the restore fault may do | Peers remember 16 disks per node. |
| 5 | On a full disk, a snapshot superseded WAL entries whose batches could not be synced. A comment said that backfill repairs the gap, but this could be the second copy. | One copy only | Reading; independently by 1 of 20,000 seeds | A full follower defers the snapshot until its batches are synced, and takes only the log start. |
| 6 | A corrupt metadata file counted as absent. A broker whose replica had moved away and back opened the old generation, deleted it when the metadata caught up, and reopened the current voter empty. | Data loss | Reading | A corrupt small file is disk damage, and the disk takes a new id. |
| 7 | A restored disk with a gap below the tombstone horizon brought deleted keys back. | Wrong answer | Known; reproduced by script | See `tombstone-horizon.md`. |
| 8 | The fix for 7 looked at the segments when the replica opened, and missed records that were only in the WAL. | Wrong answer | 1 of 10,000 seeds; two more with the same symptom pass after the fix | The check is repeated at each snapshot. |
| 9 | The gate took a follower's gaps from its leader's view. On an idle group that view can be older than the probe, so a permit passed although the follower had just found damage. | Gate | 1 of 20,000 seeds | Each replica's own answer says whether it has gaps. |
| 10 | The fix for 2 woke no reader. A fetch session at the end of a detached replica got no record until its routing view changed. The model's consumers poll, so no seed could show it. | Unavailability | Reading | Detaching calls the append listeners. |

Each has a test in `DiskScheduleTest` or `MoveScheduleTest`. No seed found a fault in Raft itself, in forwarding or in offset assignment.

## Wrong guesses

The simulation was first too gentle, which the planted bugs and bugs 4 to 6 showed:

- Supervisors confirmed a grant within 150 ms, so its evidence was never stale: skipping the last check passed 120 seeds. They now wait up to 3 s, and faults are aimed at grants.
- Twelve keys were rewritten constantly, which hid any key that came back. Keys now drift with time. That found bug 8.
- Gaps closed within milliseconds, and disks were audited only every 8 s: discarding an unproven suffix passed 120 seeds. Backfill can now be stalled, and snapshots trigger audits. It is still caught by only 1 seed in 400.
- A vote from a wiped disk showed up only as a failure to converge, because losing data needs a further coincidence. `NO_AMNESIA` catches the vote itself.
- A tombstone horizon that waits for nobody passed 400 seeds: it needs an outage of about 20 s on a compacted partition. That patch was dropped; `PartitionFaultTest` has the long outages that catch it.

Five false alarms were faults of the model, and were fixed there:

- `retention.bytes` counts four checksum bytes per batch.
- A write that a power failure interrupts may still reach the disk.
- Clients use a draining broker if their region has no other.
- Two disks of one region can be wiped under two permits at once.
- Stalled connections outlived the end of all faults. Two in a row cost a gateway 5 s each, which together with the outage under test is more than the promise covers.

One seed hit the documented blind spot of rollback detection: power failed everywhere 30 ms after a replica's only acknowledgement, no peer stayed up for 100 ms while it could see that disk, and then a backup was restored. `NO_AMNESIA` fired. Closing that window needs a second fsync on the leader for each commit, so the limit stays, and the restore fault now lets the peers see the disk first.

A second seed did the same to a controller: its peers were killed 8 ms after its only acknowledgement since the backup, and its disk was wiped before they returned. The schedule does not exclude that.

## Seed counts

| Seeds | Code | Failures |
| --- | --- | --- |
| 10,000 to 29,999 | Before fixes 5, 8 and 9, and with the gentler schedule | 3: bug 5, bug 8, one false alarm |
| 50,000 to 109,999 | Four successive commits; the last 30,000 seeds after fix 9 | 3: bug 9, and the blind spot twice |
| 100,594 seeds, on separate machines | `0876892` | 2, both `NO_AMNESIA`: 1020057 and 1062037 |
| 2,000,000 to 2,099,999 | `a7f2381`, with the wider restore schedules | 0 |
| 210,000 to 227,999 | `7d81716`, with a check of resumed brokers | 5, all `GATE`: [one bug and four false alarms](a-region-has-one-vote.md#what-failed) |
| 230,000 to 269,999 | `9b17b2b` | 0 |

The first two rows ran at 25 to 44 seeds a second on ten threads of an overloaded machine.

Both failures on `0876892` reproduce and restore a node's first disk after it had been wiped. In 1020057 all nodes lost power 34 ms after the group's first election. In 1062037 a controller was wiped, and its leader lost power 44 ms later. That fits the blind spot; we read the timelines but did not trace the stored positions. `restored-disks.md` has the fix, which needed no second fsync, and the restored schedule.

## Independent check of the test changes

A model that wrote none of these changes read them for lost strictness.

| Change | Verdict |
| --- | --- |
| `WalTest.acceptsVotesAndServesReadsOnFullDiskThenRecovers` (bug 5) | Stricter. The old test required the defect: a snapshot became durable before its batches. The new one requires that it waits, and still that a vote passes a harmless snapshot. |
| Checksum bytes in retention, draining brokers as a last resort, two wipes under permits | The model now matches the product; no invariant changed. |
| An interrupted write may reach the disk | True of real disks. Judged from its description: the history has no separate diff. |
| Stalled connections end with the other faults | Right for the 15 s promise, which covers one outage. It could hide a stall that the transport never detects, but seeds 1 to 2,000 also pass without it, and `LivenessTest` covers both channels. |
| Peers see a disk before it is wiped and restored | This narrows the schedule after a failure. It is acceptable only because that window is a documented limit: `NO_AMNESIA` is unchanged, and the window remains in the product. |
| `ModelProducer` and `PartitionStateTest` accept UNKNOWN_PRODUCER_ID | The batch is still refused, and the simulation still allows that only if its predecessor is unwritten. |

Other assertions that commits removed had moved, or tested a deleted method. The patch `no-segment-fsync` no longer applied; repaired, it fails 118 of 120 seeds.

## States that random schedules never reached

A review of `6a85a4c` found four. `SimulationTest` now asserts each, so the counts in 600 seeds had to be high enough to survive any shift of the seeds:

| Event | Count | How |
| --- | --- | --- |
| A node sends a snapshot above 16 KiB | 105 | The operator writes a large setting. At a random time only 20 in 400 seeds; half of the seeds now write it first. |
| A node sends any snapshot in chunks | 1,158 | Half of the seeds have an inline limit of 0. |
| Producer eviction | 611 | A limit of one producer per broker |
| Deletion of a topic with data | 267 | The temporary topic has clients. No broker may keep its log. |
| Single-copy recovery; with a gap at the survivor | 118; 34 | A last phase, because it breaks every invariant by design. Before the fix for gaps, 23 of 400 seeds failed there. |

Five planted bugs were caught by at most 3 of 120 seeds, and one patch no longer applied. Each patch now names its detector, and CI runs them.
Stopping at the first failing seed, and using scripted tests for the rare bugs, takes about 8 CPU minutes for 17 bugs.

## The Kafka layer

The violations of the last promise checks were all above `PartitionHost`, where the simulation ended.

| Option | Outcome |
| --- | --- |
| Call the request handlers directly, as the group tests do | Not built: skips response ordering, the Produce window and connection closes. |
| A modelled client on the real listener | Not built: it would repeat the brokers' own assumptions about rebootstrap and metadata refresh. |
| `KafkaProducer` and `KafkaConsumer` | Not built: threads, and batches without the markers that the durability check needs. |
| The real `NetworkClient` and `Metadata` on a simulated `Selectable`, and a Netty channel on the simulated loop | Chosen. It needs constant backoffs, a seeded `randOffset` and a sorted broker list to repeat exactly. |

librdkafka is only a model on that `NetworkClient`. Unlike the real one, it drains a partition before it changes brokers.

| Finding | Frequency | Fix |
| --- | --- | --- |
| A batch that was pipelined behind a redirected one was stored when the gateway changed back | 3 of 200 seeds | `RedirectedPartitions` |
| A producer without idempotence stayed on a silent broker unless one topic had partitions on both brokers | Most seeds of that fault | The condition is removed |
| A broker with 21 to 28% packet loss accused its healthy neighbor, and got all clients | 4 of 40 seeds of that fault | An accusation needs a second region |
| A broker that had missed its client's close confirmed a stale commit as a rewind | 1 of 2,500 | No confirmation on a connection older than an absence |
| The controllers died after only a move's source had learnt of its end; source and target redirected to each other | 1 of 3,000 | A member never redirects to another |
| A Java consumer waited 9.7 s for a broker that returned 20 s after a power loss | 1 of 8 seeds of that fault | None. Faults now last the specified 60 s, and `docs/guarantees.md` lists the case. |
| Waits of up to 1.12 s at 6 to 8% loss, 5.2 s in the region at 26 to 28%, and 1.34 s with slow tasks | About 1 in 15 seeds of those faults | None |

The other failures were the simulation's own: an audit that ran after the single-copy phase had wiped two regions, faults that began before the
offsets topic existed, and a topic creation without a retry.
