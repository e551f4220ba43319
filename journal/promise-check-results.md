# Results of the history checker

## By promise, on 0.1.0

In two 31-minute runs of `9b17b2b` on one machine.

| Promise | Result |
| --- | --- |
| An acknowledged record is fsynced in two regions, and stays at its offset | None of 2,809,719 lost |
| Offsets never repeat, skip or change their record | Held |
| A record sent after another was acknowledged gets a higher offset, in any region | Held |
| Consumers read only committed records, and are never reset or made to skip, even in a gap or a damaged segment | Held for 16,575,638 deliveries |
| An idempotent producer's records are stored once and in order | Held, but [one producer stopped](#violations) |
| The cluster itself never duplicates a record | Held |
| A Java or librdkafka producer without idempotence is stored once and in order | [4 reports](#violations) |
| `NOT_ENOUGH_REPLICAS` and `NOT_LEADER_OR_FOLLOWER` mean that nothing was written | Held for 14,809 refusals |
| The latest offset includes every earlier acknowledgement | Held for 376,830 answers |
| A committed group offset never goes back | Held for 379,380 answers |
| A group receives every record at least once | Held |
| Retention keeps records for `retention.ms`; compaction keeps each key's last record | Held |
| A deleted key does not return | Tests only |
| An empty, damaged or restored disk catches up before it votes | Held for 7 empty, 10 damaged and 7 restored disks |
| A failed write or fsync stops the node; a full disk, and any fault elsewhere, does not | Held for 26 errors |
| An ACL's denial holds during faults | Held for 7,017 sends |
| With one region down, cut off, slow or full, the other two write and read within 15 s | Up to 6.2 s to write and 2.2 s to read |
| With one link cut, all three regions write | Held |
| Writes, reads, elections, new producers, logins and broker restarts need no controller | Held |
| A returning region serves within 15 s, and counts in quorums whatever its backlog | **Missed** by Java producers without idempotence: [23.9 s](#violations). Up to 10.4 s to read. |
| The cluster returns to three in-sync copies by itself | Held |
| An isolated region acknowledges nothing | Held for 758 s of isolation |
| A silent or degraded region's group members are evicted after about 2 s, and the others take their partitions | Up to 7.4 s from acknowledgement to delivery. |
| Packet loss of 1% causes no election | None in 11.7 min, on `da73d68` |
| No permitted stop or move leaves a partition without a majority in two regions that is in sync, can append and is connected | Held for 58 stops of brokers, 2 of which had hung and resumed; 31 requests met a peer that was down |
| One region is disrupted at a time, even if all ask at once | Held |
| Every partition has one voter in each region | Held |
| Errors and missing evidence mean waiting; a grant that its requester has read never expires, and names one process | Tests only |

## Results

Release 0.2.1 has had only the checks of `.ci/run`, which include the short schedule. Release 0.2.0 had the two below. The long runs below are of release 0.1.0 and have not been repeated.

| Check | Faults | Acknowledged | Result |
| --- | --- | --- | --- |
| The [short schedule](../docs/guarantees.md#on-one-machine), `5238be8` | An isolated region, an emulated power loss everywhere, a crash, three gated stops | 106,394 | No violation |
| `tenth` on separate machines, `f4e26c4` | Two real power losses of all nine brokers | 5,198,191 | None lost, duplicated or reordered |

The long runs had round trips of 20, 30 and 40 ms, peer TLS, and messages of about 1 KB on 90 partitions beside
1,000 idle ones. The clients were Java 4.4 and librdkafka, with and without idempotence.

| Cluster | In each region | Clients |
| --- | --- | --- |
| Plain | Two brokers and a controller on two machines; `permit acquire` | No TLS; regional bootstrap addresses |
| Supervised | A supervisor, three brokers and a controller on one machine; `rolling-restart` | TLS, SCRAM, client certificates, ACLs, `client_cidrs` |

| Cluster | Machines | Commit | Seed | librdkafka | Fault time | Acknowledged | Lost | [Violations](#violations) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Supervised | Emulated, 8 cores | `9b17b2b` | 51 | 2.0.2 | 31 min | 1,316,907 | 0 | **1, 2 and 3** |
| Plain | Emulated, 6 cores | `9b17b2b` | 52 | 2.13.2 | 31 min | 1,492,812 | 0 | **4** |
| Supervised | Emulated, 8 cores | `486c15b` | 53 | 2.13.2 | 11.5 min | 566,264 | 0 | **3 and 5** |
| Plain | Emulated, 6 cores | `486c15b` | 54 | 2.0.2 | 11.5 min | 579,510 | 0 | None |
| Plain | Separate, with **real power loss** | `7f80919` | 32 | 2.0.2 | 31 min | 4,390,844 | 0 | 21 waits of up to 18.3 s on [slow disks](slow-disks.md), and a hung broker's stop; both fixed since |

The separate machines took 2,400 messages/s. The emulated ones took 780 (`--java-rate 60`), with their disks in
memory, on one 32-core virtual machine. Only the separate machines had real power losses, and that run predates the
present recovery of superseded entries.

The two runs of `9b17b2b` had 19 emulated power losses (5 of all machines), 57 cuts, 1% packet loss for 270 s, 23
pauses, 17 kills and stops, 120 clock jumps, 42 slow or stalled disks, 18 full ones, 111 stops under permits and 504
move requests. Brokers were added, readdressed and removed. Retention and compaction deleted records. One region was
unhealthy for 42% of the time, and there was no healthy majority for another 13%.

### Violations

| | What happened | State |
| --- | --- | --- |
| 1 | An idempotent librdkafka producer stopped with a fatal error: a batch failed with an unknown outcome, and its successor got a sequence error. | Fixed in `2c43a06` |
| 2 | After two outages without a majority, 41 sends waited up to 23.9 s. All were from Java producers without idempotence, whose gateway seems to have waited for a batch that another had stored. | The cause is inferred, and its mechanism is not in 0.2.0 or later. |
| 3 | Four records of those producers were reordered during or just after the same outages, and one in seed 53 after its region had restarted. | Open. They fit the exceptions for failed batches and for `client_cidrs`, which the rule cannot see. |
| 4 | The checker's read-back failed on a retriable error, so one region's final log was compared for only 54 of 90 partitions. The other two regions' logs were complete. | The checker now retries |
| 5 | A Java consumer with `group.protocol=consumer` was evicted with its region, and its next OffsetFetch got `UNKNOWN_MEMBER_ID`. `poll` threw `UnknownMemberIdException`, which ended the checker's consumer. The other members read all records. | Fixed after all these runs; `CommittedOffsetsTest.removedMemberCanFetchOffsets` tests the response |

Four runs on four saturated cores lost nothing either, but missed the 15 s: librdkafka producers waited up to 28 s, one
then [duplicated records](../docs/guarantees.md#client-limits), and one group stalled for three minutes. A run with 20 to 450 ms per write,
for a minute each on one broker and on a region, had no violation; its longest wait was 10.2 s. The
[journal](promise-check.md) has every run.

**Not covered:** high load; more than four brokers per region for long; upgrades; the recovery commands; clocks that are
off by more than an hour. The fixes of violations 1 and 2, and one constant of backfill pacing (`715de14`), came after
the 31-minute runs; only the two runs of `486c15b` include them. Their longest wait was 10.4 s.

## Release 0.2.1, at `36082e7`

One 31-minute run of each kind, on eight cores of a machine whose other cores were saturated. Neither lost any of its 1,690,227 and 1,755,467 acknowledged records, and both exited with 1.

| Report | Plain | Supervised | Cause |
| --- | --- | --- | --- |
| `duplicate_without_gateway_failure` | 30 | 35 | [A bug](bugs/close-drops-responses.md). The printed examples of each run lie at one close by a healthy broker. |
| `permit_while_other_region_down` | 2 | 0 | [The checker](bugs/checker-takes-slow-peer-for-down.md) |
| `ack_while_isolated` | 0 | 121 | The checker. Region c was down, and region b's configured brokers were being restored, but by its log a broker that had been added to b kept its sessions with a. The checker now probes added brokers. |
| `unexpected_exit` | 0 | 4 | The harness set a clock back to before its own certificate's validity, so a restarted broker refused to start, with that message. The certificates now start a day earlier. |
| `ack_wait_over_15_s` | 0 | 1,999 | The printed examples, up to 21.7 s, are of one Java producer with `client_cidrs`. After a power loss of all machines it bootstrapped again, and tried addresses of an isolated region. That is a documented client limit, which the checker does not excuse. The others were not traced. |
| `read_delay_over_15_s` | 0 | 2 | 15.3 s in a region that returned from a power loss, during a cut of a link. Not traced. |

## Release 0.2.1, at `77c9bb6`

One supervised run of 20 minutes with seed 2, on eight cores of a saturated machine. It lost none of 1,105,429 acknowledged records, and exited with 1. Of the reports above only `ack_wait_over_15_s` remained, 3,532 times. The 30 printed examples are of region c, in two episodes: librdkafka after a machine's power loss, and Java after that of all machines. They were [traced later](bugs/rebootstrap-at-silent-region.md), in replays. The checker attributed another 5,824 waits to `k15-silent-broker-stalls-client`, and 352 to `k18-latency-starves-partitions`.

A short run on four cores, which is too few, also reported two reordered Java records. One coincided with a broker's closing of that connection.

## Release 0.2.1, at `21bf6a4`

One 31-minute run of each kind, at once. Other tests saturated the other 16 cores and shared some of the plain run's, and samples showed 9 to 35% of steal time. Neither run lost a record, and both exited with 1. Three later fixes, of retention by size, the controllers' recovery and renamed librdkafka consumers, were not in them.

| Report | Plain | Supervised | What is known |
| --- | --- | --- | --- |
| `duplicate_without_gateway_failure` | 27 | 0 | The three printed examples are of librdkafka, at two disconnections from a draining broker. At one, that broker had just begun to move a degraded neighbor's clients. Which side closed the connection was not traced. |
| `permit_while_other_region_down` | 1 | 1 | In the supervised run, the peer had started 9 s earlier and had a session with the stopping broker, as in [a false report](bugs/checker-takes-slow-peer-for-down.md). In the plain run, another region was isolated. A crashed broker got the permit of a dead node while its next process was starting, and that process stopped at SIGTERM before it had served a client, although its last check had not passed. That is open, and has no script. |
| `unexpected_exit` | 0 | 1 | A controller exited 17 s into a stall of its disk, and logged no error. Not traced. |
| `group_delay_over_15_s` | 26,099 | 0 | One episode of a librdkafka group, of up to 20 counted seconds, after a power loss of all machines, a cut and an isolation. Not traced. |
| `ack_wait_over_15_s` | 0 | 7 | Idempotent librdkafka while another region was restored, up to 18.8 s. Ten other waits of that episode are attributed to `k18-latency-starves-partitions`. |
| `read_delay_over_15_s` | 0 | 226 | A Java consumer of a region that returned from a power loss and an isolation, up to 16.5 s. Not traced. |

## `d20af244`

`plain`, seed 7, for 540 s on four saturated cores. No acknowledged record was lost. The waits began before the first fault, so CPU starvation is their likely cause. Four rewinds and 38 lowered offsets were
traced to librdkafka (`late-list-offsets-resets-librdkafka`). Wiped disks, supervisors and object storage were not exercised.

An independent checker of transactions found no loss, duplicate, torn commit or aborted read in 9,988 transactions on that commit. One Java 4 group left a partition unread for three minutes. That is not traced;
each change of coordinator may have restarted a killed member's session timeout.

## Totals of the runs up to 0.3.0

The first two ran for 31 minutes on eight cores, and the last for 9 minutes on four. The machine was saturated, and each exited with 1.

| Run | Acknowledged | Lost | Waits attributed to known issues | Unresolved reports |
| --- | --- | --- | --- | --- |
| Plain, seed 1, `21bf6a4` | 1,681,168 | 0 | 18,233 | 27 duplicates without idempotence, whose [likely causes](bugs/librdkafka-duplicates-during-drain.md) are fixed; one delay of a librdkafka group, of 20 s; one permitted stop while the probes missed another region's brokers |
| Supervised, seed 2, `21bf6a4` | 1,722,431 | 0 | 14,241 | 7 sends that waited up to 18.8 s, and 226 deliveries up to 16.5 s; one such stop; the exit of a controller whose disk was stalled |
| Plain, seed 7, `d20af244` | 428,359 | 0 | Not attributed | Waits of up to 188 s, also before any fault; 20,071 duplicates, of which the 13,086 still in the log follow librdkafka's message timeouts; 42 reports that match `late-list-offsets-resets-librdkafka` |

## Release 0.3.1

Three runs of 31 minutes with transactions, tiered topics and wiped disks, each on eight cores of its own, with `--java-rate 25 --librdkafka-rate 40`. **None lost an acknowledged record, or tore or duplicated a transaction. Only the supervised one passed.**

| Run | Cores busy; minutes over 80% | Acknowledged; committed transactions | Attributed to known issues | Violations |
| --- | --- | --- | --- | --- |
| Supervised, seed 2, `72049da4` | 79%; 15 of 30 | 365,767; 7,776 | 981 waits of up to 33 s, and one reordering of librdkafka | None |
| Plain, seed 1, `72049da4` | 70%; 4 | 367,193; 10,870 | 87 waits of up to 24 s | Two sends without a result: [fixed](bugs/response-follows-omitted-one.md) |
| Plain, seed 1, `7c46b734` | 75%; 7 | 367,193; 10,259 | 1,456 waits of up to 31 s | The three episodes below |

- **Three duplicates of librdkafka and one reordering of Java, without idempotence.** Both brokers of their region got SIGUSR1 at once, while another region's disks were full. One needed 6 s to stop, and the four records were sent in that time.
  It probably gave up its pending writes, which the checker does not excuse in a stop by a signal. The other plain run had the same schedule and no such report. No fix was tried.
- **23 sends of librdkafka without idempotence waited up to 16.1 s** after a write error had stopped a broker of their region. Not traced.
- **A librdkafka group got 4,294 records up to 20 s late,** not counting excused seconds. Two of its members had Fetch requests in flight when all machines lost power, and waited 60 s for them, as in `k15-silent-broker-stalls-client`. One lost its session. Whether that explains all of the delay was not traced.

An independent model tester traced the supervised run's attributions. Two episodes were right, and the reordering is plausible. The third episode, of 15.4 s, fits `k18-latency-starves-partitions` instead:
`find_silent_seconds` attributes every wait within a client's timeout after a power loss to a silent broker, which can hide other stalls.

Another model tester's own checker found no lost, torn or stale record in six runs of `72049da4`, with about 703,000 records and 35,700 transactions. Two of them upgraded a loaded 0.3.0 with tiered topics, rolled back, upgraded again and finalized.
It passed only after the tester had excused waits in the warm-up and known client defects, and its cores were 76 to 84% busy.
