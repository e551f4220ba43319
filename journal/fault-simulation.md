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

## Rules in 0.3.0

### What one seed does

The cluster has three controllers, two or three brokers per region, a copyset width of 1 or 3, and two or three partitions with
unlimited, size-based, time-based or compacting retention. Storage, sessions, Raft, forwarding,
backfill, the broker agent, the controller, the Kafka listener and the group coordinator are production code. Sockets, TLS,
real threads, group membership, `acks=0` and resumed machine snapshots are not part of it.

1. **Faults, for 8 to 40 simulated seconds.** Each seed enables a random subset of the kinds below.
   Faults overlap, and are aimed at leaders, elections, configuration changes and granted permits.
   One seed in twelve has no faults, only permits and moves.
2. **One outage.** All faults end at once and one tolerated outage begins: a region, a link, or all
   controllers. Every client outside it must succeed within 15 s.
3. **Heal.** The cluster must converge, and every replica must equal the model.
4. **Single-copy recovery, in one seed of five.** The brokers of two regions are wiped under load, while the third may lag or have gaps.

| Actor | Behaviour |
| --- | --- |
| Producers | One per partition and region, five batches in flight, through any broker of the region. Idempotent ones resend; the others never do. In one seed of five, brokers keep evicting their state; only an evicted producer may see a duplicate or a sequence error. |
| Consumers, offset readers | Change brokers, rewind, and jump to the most advanced replica's end |
| Kafka clients, which replace those two in half of the seeds | A producer, a consumer and an offset committer per region, on the Java client's own `NetworkClient` and `Metadata`, with timeouts of 1 to 6 s. Some identify as librdkafka and model its pipelining, also without idempotence. |
| Operator | Moves and cancels, decommissions, transfers leaders, deletes records, creates and deletes a topic under load, and writes settings that make snapshots large |
| Three supervisors | Request, delay, withdraw and confirm permits independently; restart, readdress and wipe nodes; restart paused ones |
| Network faults | Isolated region or node, link cut in one or both directions, resets, stalled channels, loss on a link or a node, jitter, low bandwidth, slow links, a flapping region |
| Process faults | Kill, pause of a process or of one of its loops, repeated pauses, a slow event loop, clock rate 0.25 to 4 and jumps of an hour, all controllers down |
| Disk faults | Power loss of a node, a region or all nodes, also within an I/O operation, with torn and lost writes; failed fsync; stalled, slow and full disks |
| Disk loss | Wipes, bit flips and restored backups in one region per seed, or else wipes in any region under permits. A backup is restored with all peers up, with another region down, or milliseconds after it was taken and a power loss everywhere. |

| Invariant | Checked |
| --- | --- |
| `ONE_LEADER_PER_TERM`, `PLACEMENT`, `LOG_START` | After every step |
| `LEADER_COMPLETENESS` | Each election: the winner has every entry that any replica has committed |
| `NO_AMNESIA` | After every step: no replica takes part without entries that it has acknowledged, unless the acknowledgement left no trace on any disk or running process |
| `PUBLISHED_VIEW` | Every 200 ms, at the end of a batch of each replica's loop |
| `REPLICAS_AGREE` | Each committed entry and each applied batch; at the end, every stored byte |
| `DURABLE_IN_TWO_REGIONS` | When a batch is first applied, its marker must have appeared in synchronous disk writes in two regions. After snapshots, moves and fault periods, real recovery runs on the durable content of the disks and must find every batch in two regions. |
| `NO_DUPLICATES`, `PRODUCER_ORDER`, `REFUSAL_IS_FINAL` | When a batch is first applied |
| `ACKNOWLEDGED_OFFSET`, `NO_FALSE_SEQUENCE_ERROR` | Each produce response, and each outcome that a gateway learns after a failure |
| `CONTIGUOUS_OFFSETS`, `NO_READ_PAST_COMMIT`, `NO_FALSE_OUT_OF_RANGE`, `LATEST_OFFSET_MONOTONIC` | Each read and offset lookup |
| `COMMITTED_OFFSET_MONOTONIC`, `NO_FATAL_CLIENT_ERROR` | Each response to a Kafka client |
| `GATE` | At a confirmation, both other regions have been in sync since it was requested. Without faults, every group has a running quorum after every step. |
| `NO_UNEXPECTED_FAILURE` | No process fails or loses its disk id without an injected cause |
| `SINGLE_COPY_RECOVERY` | In step 4: every region serves what the survivor held, and new batches |
| `AVAILABILITY`, `CONVERGENCE`, `COMPACTED_STATE` | In steps 2 and 3. If a partition has a lost disk and a restarted replica, and neither broker has reached a controller, the 15 s of that partition's clients count from the controllers' return. |

### Transactions

With `--transactions`, three jobs copy numbered inputs to three topics, one of them compacted, and commit their offsets in the
same transactions. Each job has two instances that fence each other, and pipeline and number their batches
as Java 4, Java 3, librdkafka 2, librdkafka 1 or KafkaJS does. They abort some transactions, also with stored or delayed batches. After 16 s of random faults, all instances crash as a region fails. After a heal they
resume, and new consumers read everything again. `TransactionSimulationTest` runs seeds 1 to 12.

| Invariant | Checked |
| --- | --- |
| `ABORTED_READ`, `FENCED_PRODUCER_COMMITTED`, `REGIONS_DISAGREE` | Each record that a `read_committed` consumer gets, in every region |
| `COMMITTED_RECORD_LOST`, `TORN_TRANSACTION`, `INPUT_NOT_PROCESSED_ONCE` | At the end, against the acknowledged commits and the committed offsets |
| `HANGING_TRANSACTION` | After the region has failed, the other regions' consumers reach the end within the transaction timeout plus 15 s |
