# Checking the promises from the outside

## Problem

The simulator leaves out the Kafka protocol layer, the group coordinator, Netty, real disks and real
clients, and SIGKILL cannot expose a missing fsync. The promises needed a check that was written from
the documents, by someone who had not written the servers, and that ran on separate machines.

## Options for the checker

| Option | Outcome |
| --- | --- |
| Reuse `bench` | It compares digests with a log that starts at offset 0, so it cannot check retention or compaction. It drives only Java clients, and loses its record when its machine loses power. |
| A line per event, checked afterwards | Chosen. Both client libraries write the same lines. A 20-minute run has 3.5 million acknowledgements and 16 million deliveries, and takes three minutes to check. |

The checker infers outages from probes and not from the fault schedule, so it also judges faults that
nobody scheduled. A slow disk is invisible to the probes; that made the check stricter than promise 3,
and found the first failure.

A producer with `retries=0` turned out to be the sharpest client: any duplicate of its records is the
cluster's, and each "nothing was written" error can be held against the final log.

## The first four runs

Each region had three 2-core brokers, a 1-core controller and a 4-core client, on separate virtual
machines, with 3,000 messages/s on 72 partitions beside 1,000 idle ones.

| Run | Commit | Faults | Result |
| --- | --- | --- | --- |
| 1 | `2137498` | 20 min, 13 with faults: region cuts, one-way cuts, paused regions, power loss of a region (2) and of all brokers (2), disks at 10 IOPS, full disks, a restore, a wipe, kills, gated restarts, 84 move requests | 3,504,765 acknowledged, none lost, duplicated or reordered. Failures 1 and 2. |
| 2 | `da73d68` | 1% loss for 11.7 min | No violation and no election. The checker's 123 elections came from creating the topics, before the loss began. |
| 3 | `b4bee52` | 12.7 min: cuts, a paused region, power loss of a region (2) and of all brokers, slow disks (2), full disks (4), restores (4), wipes (2), kills, gated restarts (9), 146 move requests | 2,223,583 acknowledged. One report about a permit, which was the checker's error. With a slow disk, other regions now waited at most 3.4 s and its own region 6.0 s. |
| 4 | `0c230ed` | 10.9 min of the same kinds; the first with damaged disks and real clock jumps | 1,897,822 acknowledged. No violation. |

That is 55 minutes in all. The fault schedule was drawn at random in the first part of run 1. Later
schedules were written out to include every kind, with random node faults on top.

## Failures of the product

### 1. A slow disk stalled producers in all regions

With one broker's disk capped at 10 IOPS, idempotent librdkafka producers of *every* region waited 14
to 20 s; Java producers waited up to 3.8 s. Each WAL write stayed just under the 3 s stall limit, so
the broker kept its leaders. A leader fsyncs before it replicates, and librdkafka sends one partition
per request with five requests in flight, so the slow partitions blocked the others.

| Attempt | Result |
| --- | --- |
| Detect the slow disk, and use the ordinary leadership transfer | Worse. The transfer refuses proposals while it waits for the leader's last entry to be fsynced, which is the slow part. Held batches then failed, and `stalledDiskLosesItsLeaders` caught it. |
| Step down | Not built: the old leader has the longest log, so it would often win again. |
| Transfer at the durable index | Chosen. Unsynced entries have reached no follower, and gateways resend them. The target needs the third vote, so both followers must be fit. |

The slow broker's own clients still waited for its fsync, so it is now also a gateway of last resort.
Tests: `DiskFaultTest.diskThatIsSlowButNeverStallsLosesItsLeadersUntilItRecovers`,
`RoutingTest.aBrokerWithASlowDiskIsAvoidedUnlessItsWholeRegionIsSlow`.

### 2. A Java consumer stopped for good after a broker restart

In run 1 a group never received the last 4,200 records of six partitions. The first run of the suite
hung in the same way. Twelve consumers on a local cluster reproduced it in the eighth restart.

Wrong guesses: a lost read callback, a lost append listener, a gap. A heap dump showed healthy cursors,
and the broker's counter showed 52 GB sent. The client's trace had the answer: the responses carried
the records under a zero topic id. A Java client that has rebootstrapped fetches by topic name, and
continues the same session by id. The broker kept answering by name, and the client dropped those
partitions silently. Such a request now gets `FETCH_SESSION_TOPIC_ID_ERROR`, as in Kafka (`0d98aea`,
made independently while this was being traced). Test:
`FetchTest.rejectsASessionThatSwitchesFromTopicNamesToIds`.

### 3. Backfill was slow on real links

In run 3 a 20 s cut, about 60 MB, took 34 s to backfill on idle links. No promise was broken, but
readers of the returning region lagged and every gated restart waited for it. See `57ef5a0`. In run 4,
with that change, a 20 s cut took about 9 s.

## Failures of the checker

Runs 1 and 3 also reported violations of things that were never promised. Each change below is as
narrow as its cause, and none touches the clients of a region that stayed up. Run 1 still fails under
the first two, for failures 1 and 2.

| Report | Cause | Change |
| --- | --- | --- |
| Waits of 30 s (Java) and 62 s (librdkafka) after all brokers lost power | A request in flight gets no reset, so the client waits for its own timeout | For a client whose own region's broker went silent, the 15 s start after that timeout. `docs/guarantees.md` states it. |
| One acknowledgement without an offset | librdkafka can report a stored batch without one | The record is looked up by its id, and must still be in all three logs |
| Reads up to 22 s late in a region that had just returned | The reader was still reading the backlog through a gap | A region's reads are not timed while status shows a gap there |
| A permit granted while brokers of the other regions were still starting | Its own broker was dead too, and `docs/controller.md` exempts the restart of a dead node | The rule applies only to a broker that answered in the 3 s before |

Two faults silently did less than intended. The clock jump passed `-3600` to `shuf` as an option, so no
clock moved by more than a second before run 4. The guard of the disk faults required all regions to be in
sync, so the first node of a region to lose its disk cancelled the others' faults.

## The suite

`FaultSuiteTest` first used `LocalOptions`' defaults: 13 JVMs with TLS. On a 2-core virtual machine a
broker then needed 35 s to restart, and the rolling restart alone took 302 s. It now runs one broker
per region without TLS. It waits for events and asserts no durations, because a loaded machine makes
any duration flaky; the 15 s are checked by the simulator and on separate machines.

It then passed 26 of 26 runs on six 2-core virtual machines, in 250 to 346 s, and 2 of 2 on a 32-core
machine at a load average of about 70. With one broker per region it no longer covers forwarding by
another broker of the region, which is the setting in which it met failure 2.

## The second series: random schedules

The first runs predated many fixes, were mostly scripted, and left out client TLS and SASL,
`client_cidrs`, the supervisors and failed fsyncs.

### Changes to the check

| Problem | Options | Choice |
| --- | --- | --- |
| A random schedule on many machines | A coordinator that sends commands; or one seed from which every machine draws the same schedule | The seed. It needs no channel that cuts would break, and a machine rejoins it after a power loss. Kinds are drawn without replacement, because ten minutes of independent draws from six kinds of outside fault omitted two. |
| Failed and slow fsyncs | device-mapper and kernel fault injection were not in the kernel; a preloaded library needs a restart | `strace -e inject`, attached to one running process. It fails one call per thread, so a node that retried would survive and be caught. |
| Three minutes of checking for 20 minutes of history | | Ten shards of partitions in parallel, filtered by `grep`: 40 to 52 s on four cores |

A second reader, a model that had written neither the checker nor its relaxations, found three of the four
relaxed rules above looser than the promises, and one slightly so. All four were replaced:

| Old rule | Hole | New rule |
| --- | --- | --- |
| 30 to 60 s of grace after any failed local probe | Kills, restarts and a broker that stalls itself earned it too | Only after a recorded power loss, and never for a failed send |
| Any acknowledgement may lack its offset | | Only an idempotent producer's |
| Reads are not timed while status shows a gap | The system's own report, without a bound. **It hid failure 4.** | A reader that is behind must advance every 15 s |
| A broker without a successful probe is dead | Missing probes passed | Failed probes from all regions, and a recorded fault |

The same reading found that a wait was measured only from its last exempt second, and that a reader that
never received a record was never timed. New rules cover sends without a result, group takeover,
replays from random offsets, new producers, ACL denials, unexplained exits and final convergence.

### Runs

Each run is two clusters side by side, set up as in `docs/guarantees.md`.

| Run | Commit | Seeds | Fault time | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- |
| 5 | `d39d9ad` | 11, 12 | 2 x 19 min | 5,932,019 | Failure 4; four errors of the checker |
| 6 | `3cced8e` | 11, 12, with one more kind of fault | 2 x 14 min | 3,947,843 | Failures 5 and 6; one error of the checker |
| 7 | `80241fd` | 21, 22 | 8 and 10 min under load | 2,566,145 | No violation |
| 8 | `7f80919` | 31, 32 | 2 x 31 min, of which one was checked | 4,390,844 | Failure 7; one report about a permit |

In run 8, the supervised cluster lost region a's machine, with its fault records, in the 30th minute. The
cause is unknown; a machine like it used 2.2 of 16 GB of memory. Rebuilding the region delayed the
read-back until the machines had to be returned, and the history was lost with them. Copying histories
off the machines during the run would have saved it. So the last commit has 31 checked minutes, not 60.

### 4. Readers of a returning region starved

After a 25 to 30 s outage, a consumer got nothing from some partitions for up to 43 s, and stayed behind
for minutes, on idle links with 2.4 MB/s of live traffic. A wiped region needed 328 s to get in sync,
with further faults on the way. Backfill pacing took the machines' jitter for queueing, and reads inside
a gap failed at once when their budget was used. The same was found independently under load, and fixed
in `12a61c3`; see `backfill-pacing.md`. In run 6 the longest time to read a backlog was 6.0 s. Test:
`CatchUpTest.concurrentGapReadsAllGetRecords`.

### 5. A clock that had been ahead stopped a group's rebalances

A region went silent, its member was evicted after 3 s, and yet the survivors got its partitions only
after 24 s. They had had no assignment for a minute. The first guess was `client_cidrs`, because one
member had moved to another region. But both members resumed at the same moment, 61 s after the last
assignment, which a coordinator had computed while its clock was 60 s ahead. `kafka-group-coordinator`
stores that wall-clock time, and computes no assignment until `group.consumer.assignment.interval.ms`
after it. An error of an hour would have stopped rebalances for an hour.

The interval is now 0, which skips the comparison. The cost, not measured, is one assignment per change
of membership instead of at most one per second. Test:
`MembershipTest.predecessorWhoseClockWasAheadDelaysNoRebalance`. The library also reads the wall clock
when it refreshes regular-expression subscriptions; that was not tested.

### 6. Supervisors stopped starting brokers in two regions at once

All machines lost power during a rolling restart. The controllers came back first, and granted the
waiting permits at once, because their processes were dead. The supervisors then stopped the *new*
processes, six brokers in two regions, 10 s into their start. None had a peer session yet, so no rule
fired and no majority was removed, but those regions served clients only after 36 s, against 18 s in the
third. It was seen in the timeline of another report.

A supervisor now waits while a process that is under 60 s old has not reached the controllers; its
registration then completes the permit. Not exempting dead nodes for a while after a controller's start
would not cover a single broker that starts slowly. Test:
`SupervisorTest.permitOfACrashedProcessDoesNotStopItsStartingSuccessor`.

### 7. Disks at 400 ms per write stall librdkafka everywhere

This is failure 1 again, just below the 0.5 s limit that fixed it. All of region b wrote with 400 ms of
delay for 20 s, which is too little to hand over leaders. 21 sends of librdkafka producers in a and c
waited 15.0 to 18.3 s, most until the fault ended. In the tenth of the partitions that was examined, only
the idempotent ones were slow. They also lagged by 5 to 8 s at times without any fault in run 7, probably because
100 messages/s over 90 partitions is near the limit of five one-partition requests per round trip.

It was seed 32 with two brokers on two machines per region, 934 s into the schedule. The fix is in
[slow-disks.md](slow-disks.md).

### 8. A hung broker resumed, rejoined its quorums and then stopped

Broker 4 was paused for 8.4 s by a disk snapshot, and was granted as hung after 6 s, while broker 6
restarted. It received its SIGTERM on resuming, rejoined its peers for 1.4 s and stopped. The report was
an accident: the rule excused a paused broker, and did not know that a snapshot pauses. Teaching it only
that would have hidden a real hole, because for those 1.4 s partitions counted on a broker that no gate
had checked. `fc539e8` ends the exemption when the process resumes. The rule now knows snapshots, and
excuses a hung broker only if it answers no probe before its exit. The fix's author reviewed the rule.

### Errors of the checker

The second reader reviewed each change of a rule.

| Report | Cause | Change |
| --- | --- | --- |
| Writes waited 20 s with one region cut off | A supervisor had just replaced a disk in another region, for a command that a power loss had killed, so the fault was not recorded | Recorded from the supervisor's log |
| Two unexplained exits | `/proc/PID/cmdline` is empty during `exec` | Read the process state |
| Acknowledgements in an isolated region | One link was cut and the third region's brokers were dead, but its controller relayed | A reachable controller ends the isolation |
| The same, after a power loss | Restarted brokers replicate before they answer clients | Peer ports are probed too. A paused process still accepts connections, so two paused regions no longer isolate the third. |
| Two Java acknowledgements without an offset | Retries after a request timeout, which fit the documented `DUPLICATE_SEQUENCE_NUMBER` | Allowed after five later acknowledgements |
| A broker never restarted | strace hung while detaching from it, so it could not be reaped | strace is killed after 1 s |

Under 1% loss, single lost probes exempted a second every few seconds, and so split every long wait. A
second now counts as an outage only if a neighbouring one has no successful probe either.

## The third series: one machine

Separate machines were no longer available, and a check that needs them is rarely repeated.

| Needed | Options | Choice |
| --- | --- | --- |
| Delay and loss | netem was not in the kernel | The harness's WAN emulator, with a router namespace for each region |
| A power loss | SIGKILL keeps the page cache; device-mapper was not in the kernel | `EXT4_IOC_SHUTDOWN` without a log flush, on a loop device. The link goes down first, so that peers get no reset. It tears no write. |
| Clock jumps | Time namespaces leave the wall clock alone | libfaketime, which reads its offset from a file. The machines lack `CAP_SYS_TIME`. |
| Disks that only the schedule slows | Files on the host's disk shared its stalls with other programs: 0.6 s waits in all regions | Files in a tmpfs, from run 11 on |

The schedule gained what had been listed as not covered: added, readdressed and decommissioned brokers,
client certificates, four brokers per region, clocks an hour ahead, and librdkafka 2.13. It also aims at
the latest changes, with minute-long slow disks, restarts of a hung broker, and a power loss one to three
seconds after a cut heals, while snapshots are being installed.

| Run | Commit | Cluster, seed | Cores | Fault time | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | `9e6881e` | Plain, 41 | 4 | 5 min | 313,226 | 3 waits of up to 17.2 s, with a slow disk before its fix. An added broker had no certificate, which was the harness's error. |
| 10 | `801d889` | Plain, 42, slow disks only | 4 | 16 min | 767,493 | No violation |
| 11 | `f26c36a` | Supervised, 43 | 4 | 12 min | 609,661 | 76 waits of up to 21.0 s; a group stalled (failure 10) |
| 12 | `2054aeb` | Plain, 44 | 4 | 12 min | 594,436 | 122 waits of up to 17.7 s |
| 13 | `7d81716` | Plain, 45; a power loss after a cut about every 70 s | 4 | 13 min | 629,106 | 3,736 waits of up to 28.4 s; duplicates by librdkafka (failure 11) |
| 14 | `9b17b2b` | Plain, 52 | 6 | 31 min | 1,492,812 | No violation by the servers. One region's read-back crashed on a retriable error after 54 of 90 partitions, while a broker was being decommissioned. |
| 15 | `9b17b2b` | Supervised, 51 | 8 | 31 min | 1,316,907 | Failures 12 and 13; four reordered records of Java producers with failed batches |
| 16 | `486c15b` | Plain, 54 | 6 | 11.5 min | 579,510 | No violation |
| 17 | `486c15b` | Supervised, 53 | 8 | 11.5 min | 566,264 | Failure 14; one reordered record after a region's restart |

Four cores were too few. They were fully busy, a broker took 26 s or more to start, and Java producers
waited 0.5 to 2 s in regions without a fault. The long waits that were examined were all of the
idempotent librdkafka producer. It has five requests in flight per broker, each for one partition, so at 0.5 s
it sends 20 requests a second for 90 partitions. Its rate was not lowered, because it is the client that
found failures 1 and 7. The last runs got more cores instead, and it then never waited 15 s
in a healthy region.

### Slow disks after the fix

Run 10 delayed every write for 60 s, once on one broker and once in a whole region. These are the longest
waits in seconds; the host's own disk added stalls to some cases.

| Delay per write | One broker: Java | librdkafka, other regions | librdkafka, own region | Region: Java | librdkafka, other regions | librdkafka, own region |
| --- | --- | --- | --- | --- | --- | --- |
| 20 ms | 0.2 | 0.5 | 0.5 | 1.0 | 2.3 | 2.6 |
| 50 ms | 0.7 | 1.4 | 1.5 | 1.3 | 4.4 | 5.4 |
| 100 ms | 0.3 | 1.6 | 1.7 | 0.5 | 1.6 | 2.1 |
| 200 ms | 1.6 | 7.7 | 8.3 | 1.0 | 4.3 | 5.9 |
| 300 ms | 1.0 | 3.6 | 10.2 | 0.9 | 3.6 | 3.4 |
| 450 ms | 1.4 | 2.2 | 3.1 | 1.5 | 2.3 | 2.6 |

The 10.2 s came late in the fault. After each brief stall of its peers, the slow gateway waited for its own
disk again for 10 s. `f236ba1` fixed that.

### 9. The order promise without idempotence was too wide

After `f26c36a`, a Java producer without idempotence was meant to keep its order unless its gateway died. A
rule that said so found 86 reordered records and one duplicate in run 11. The ones that were traced had
three causes: a broker began to serve while another held the client's failed batches, both brokers stopped
during a cut, or `client_cidrs` had moved the client to another region. These became stated exceptions in
`docs/clients.md`. The history shows neither retries nor gateway changes, so the rule now exempts every
send that waited 2 s, the time after which a batch fails. It therefore checks drains, moves and slow disks,
but not cuts, which `harness/region_loss.py` checks.

### 10. A group waited three minutes for one member (a limit)

With `client_cidrs`, region b's librdkafka consumer had joined through another region while b's brokers
were down. It was sent back when one of them started, and b was cut off before its first heartbeat there.
The coordinator knew it as a member of the other region, and so did not evict it. Its 45 s session timeout
then started again at each change of coordinator, as in Kafka, and the next faults kept changing it. Its
partitions went unread for 177 s, and the whole group stalled for the last 125 s.

The first guess was a forgotten eviction, but departures are replicated. The explanation rests on the
client's log and on the times of the other evictions; the coordinator's records were not kept. Evicting by
the client's own region would remove exactly the members that have found a working broker elsewhere, so
this stays a documented limit of bootstrap lists that span regions.

### 11. An idempotent librdkafka producer stored 2,496 records more than once (the client's)

Run 13 had no healthy majority for half of its time, and one producer's backlog reached its
`message.timeout.ms` of five minutes. Its messages timed out during 17 s. Every
extra copy in the topic that was traced was stored in those seconds or the next. On a timeout librdkafka starts a new epoch and renumbers
the batches of *all* partitions, also those whose outcome it does not know, so no broker can recognize them. A
[maintainer describes this](https://github.com/confluentinc/librdkafka/issues/4953#issuecomment-2887059722) for Apache Kafka too. The Java producers had
3,109 timeouts in the same run and no duplicate. The documents had promised too much and now name this limit. The rule
is unchanged, so such a run still fails.

### 12. A retriable error and a sequence error together stopped a librdkafka producer

In run 15, just after a region returned, a batch failed with `NOT_ENOUGH_REPLICAS_AFTER_APPEND` and was not
stored. Its successor reached the log, and got `OUT_OF_ORDER_SEQUENCE_NUMBER` 81 ms later. librdkafka 2.0.2
reported a fatal "sequence desynchronization", because in Kafka the first error means that the leader has
the batch. Nothing was lost or stored twice, but the producer sent nothing for the rest of the run.

The gateway should have refused the successor, but its guard ends 200 ms after the response. The likely
cause is a client that read that response late; this was not proven. A longer guard would only make it
rarer, and reporting `NOT_ENOUGH_REPLICAS` for an unknown outcome would be false. `SequenceErrorFilter`
instead reports the successors' sequence errors as `NOT_ENOUGH_REPLICAS`, which is true, and needs no
timing. Test: `ProduceTest.sequenceErrorsOfTheFiveSuccessorsOfAFailedBatchAreRetriable`.

### 13. Waiting for a batch that another gateway had stored took 24 s

In run 15, region b lost power while all of a's disks stalled, so a's clients changed gateways several times.
Afterwards the Java producer without idempotence was refused for another 20 s, and the other producers
were not. That fits a fence that waits for a failed batch which the client has meanwhile sent elsewhere:
`801d889` had raised that wait to 16 rounds, and its throttling makes a round 1.5 s. The cause was inferred
from the client's log. The limit is 8 rounds again, because the 15 s come before the order of a producer
without idempotence. Test: `FailureFencesTest.aRetryIsRefusedUntilItsMissingPredecessorExpires`.

Failures 12 and 13 each needed a rare timing, so their absence from runs 16 and 17 proves little.

### 14. An evicted Java consumer's `poll` threw (open)

In run 17, region b lost power and its member of the consumer-protocol group was evicted. Six seconds later
the client asked for committed offsets under its old member id. The coordinator library answered
`UNKNOWN_MEMBER_ID`, as it does in Kafka, and `poll` threw `UnknownMemberIdException`. Kafka drops a member only
after 45 s, so eviction after 3 s makes this more likely here. Nothing was lost or skipped.

OffsetFetch is now answered as if it named no member: the request only reads, and the client's next heartbeat
and commit are fenced anyway. Whether polling again recovers was not tested.

### A five-minute run on `e6e9323`

Plain, seed 61: 501,365 acknowledged, none lost, and the survivors waited at most 4.1 s. It exited with five
reports. The checker is unchanged, because no second reader has seen these explanations.

- `permit_while_other_region_down` and `permits_in_two_regions`, for one stop. Broker 3 had exited on SIGTERM
  3.3 s earlier, and its permit was exempt. The rules seem not to count `terminate` as a death.
- `not_in_sync_after_faults`, in each region. Status showed no leaderless or under-replicated partition, but two
  granted permits that nobody used, and 15 moves that waited for them. Their `permit acquire` commands had
  probably died in the power loss of all machines. Permits never expire, and the checker does not withdraw them.

Both were faults of the system, not of the checker: see [fresh evidence and leases](fresh-evidence-and-leases.md).

## The check of each promise

Lower-case names are rules of the history checker, and upper-case names are invariants of the simulator. The suite is `FaultSuiteTest`.

| Promise | Checked by |
| --- | --- |
| An acknowledged record is fsynced in two regions, and stays at its offset | `acknowledged_record_lost`, on all three regions' logs; suite; `DURABLE_IN_TWO_REGIONS` |
| Offsets never repeat, skip or change their record | `offset_has_two_records`, `log_offsets_skip_or_repeat`, `corrupt_record`; suite; `REPLICAS_AGREE` |
| A record sent after another was acknowledged gets a higher offset, in any region | `ordered_before_earlier_ack` |
| Consumers read only committed records, and are never reset or made to skip, even in a gap or a damaged segment | `consumer_skipped_or_rewound`, `delivered_past_log_end`, `fatal_client_error`; suite; `NO_READ_PAST_COMMIT`, `NO_FALSE_OUT_OF_RANGE` |
| An idempotent producer's records are stored once and in order | `duplicate`, `reordered`, `ack_without_offset`; suite; `PRODUCER_ORDER` |
| The cluster itself never duplicates a record | `duplicate` and suite, with `retries=0`; `NO_DUPLICATES` |
| A Java or librdkafka producer without idempotence is stored once and in order | `reordered_without_gateway_failure`, `duplicate_without_gateway_failure`; `GatewayRetriesTest`, `WriteOrderBarrierTest`, `PinnedProducerTest` |
| `NOT_ENOUGH_REPLICAS` and `NOT_LEADER_OR_FOLLOWER` mean that nothing was written | `refused_record_stored`; `REFUSAL_IS_FINAL` |
| The latest offset includes every earlier acknowledgement | `stale_latest_offset`, `latest_offset_past_log_end` |
| A committed group offset never goes back | `committed_offset_went_back`; `CommittedOffsetsTest` |
| A committed transaction is never lost or partly applied, and `read_committed` delivers no record of any other | `ABORTED_READ`, `COMMITTED_RECORD_LOST`, `TORN_TRANSACTION`; `TransactionsTest`, `TransactionalOffsetsTest`, `model/check`, `system-tests/exactly-once` |
| A group receives every record at least once | `not_delivered_to_group`, for classic, consumer-protocol and librdkafka groups; suite |
| Retention keeps records for `retention.ms`; compaction keeps each key's last record | `acknowledged_record_lost`; `COMPACTED_STATE` |
| A deleted key does not return | `CompactionTest`, `DiskScheduleTest` |
| An empty, damaged or restored disk catches up before it votes | All of the above under these faults; suite; `RollbackTest`, `NO_AMNESIA`, `LEADER_COMPLETENESS` |
| A failed write or fsync stops the node; a full disk, and any fault elsewhere, does not | `running_after_io_error`, `unexpected_exit`; `DiskFaultTest` |
| No request is served under ACLs, users, quotas or topic settings whose replacement was acknowledged before it arrived | `forbidden_send_accepted`; `SecurityTest`, `ReadLeaseTest`, `LeaseBarrierTest` |
| The copies that `recover-from-single-copy` has abandoned acknowledge nothing | `WriteLeaseTest`, `AbandonedCopiesTest` |
| With one region down, cut off, slow or full, the other two write and read within 15 s | `ack_wait_over_15_s`, `read_delay_over_15_s`, `failed_send_in_surviving_region`, `send_without_result`, `not_delivered_in_region`; suite; `AVAILABILITY` |
| With one link cut, all three regions write | The same rules; suite |
| Writes, reads, elections, new producers, logins and broker restarts need no controller | The same rules, with all controllers paused; suite |
| A returning region serves within 15 s, and counts in quorums whatever its backlog | The same rules; `CatchUpTest` |
| The cluster returns to three in-sync copies by itself | `not_in_sync_after_faults`; `CONVERGENCE` |
| An isolated region acknowledges nothing | `ack_while_isolated`; suite |
| A silent or degraded region's group members are evicted after 1.5 s, and the others take their partitions | `group_delay_over_15_s`; suite; `MembershipTest` |
| Packet loss of 1% causes no election | The count `elections` in a run without other faults; `LivenessTest` |
| Consumers and lookups by time get the same answers from objects as from disks, in every region | `TieredLogTest`, `TieredScheduleTest`; `system-tests/object-storage/run` |
| A hung, failing, corrupted or emptied bucket loses nothing, and delays no write while the disks have space | `BucketFaultTest`; the same script |
| No object of another history is served, after a restore, a recovery or the re-creation of a topic | `ObjectFencingTest`; `model/objects.pml` |
| A copy of the cluster deletes none of its original's objects | `ObjectFencingTest` |
| No permitted stop or move leaves a partition without a majority in two regions that is in sync, can append and is connected | `permit_while_other_region_down`; suite; `GateTest`, `MoveTest`, `GATE` |
| One region is disrupted at a time, even if all ask at once | `permits_in_two_regions`; suite; `RollingRestartTest` |
| Every partition has one voter in each region | `misplaced_partitions`; `PLACEMENT`; `DataDirectoryTest` |
| Errors and missing evidence mean waiting; a confirmed permit never expires, and names one process | `GateTest`, `PermitLifecycleTest`, `GrantExpiryTest`, `SupervisorTest`, `AdmissionReviewerTest` |
| After SIGTERM, a process that is connected to another region exits only once its own last check has passed | `SignalledStopTest` |

The history checker excuses these cases:

| Rule | Excused | Expected failure, which is printed and is not fatal |
| --- | --- | --- |
| No duplicate or reordering without idempotence | During the send, a broker of its region was dead, silent or degraded, other than by a pause of up to 9 s, or a send of that producer had waited 30 s | `librdkafka-reordered-at-restart`: librdkafka reorders within 15 s of a drain, a handover, a broker's return or a move |
| No wait over 15 s | Seconds without two healthy, connected regions, or without a usable broker in the client's region. The 15 s start again after them. | `k15-silent-broker-stalls-client`: a broker of that region is silent, or lost power within the client's timeout. `k18-latency-starves-partitions`: an idempotent librdkafka producer's region lacks a broker. Two kinds of time from a client's own record are only deducted from its wait: while librdkafka sent nothing for that partition on a full, responsive connection (`k18-latency-starves-partitions`), and while Java connected to a bootstrap address in another region that the probes missed too (`rebootstrap-at-silent-region`). |
| No failed send, if the producer retries | It waited at least 60 s, including such a second | |
