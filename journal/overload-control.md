# Overload is no failure

## Problem

In 0.2.1, a burst of 10 s at three times the capacity of 100 Mbit/s links left the goodput at 0.43 to 0.77 of that
capacity, often below the base load. Unequal queues got a healthy broker judged degraded. Its leaderships moved onto fewer
links, and the next broker was judged. Admission stopped counting a request after 800 ms, so the queues grew until
followers needed snapshots and proposals failed. A backfilling broker then got no leadership back.

Only the last section has figures from a dedicated machine. The others are simulated, or single runs on a busy one.
"Simulated" is `LinkOverloadTest`, with links of 3 MB/s.

## Telling load from a fault

`LoadedLinkTest` gives the milliseconds to the verdict under 12 MB/s of writes, over five seeds.

| Rule | 5% loss | Links fall to 1.25 MB/s | To 3 MB/s |
| --- | --- | --- | --- |
| 0.2.1: all lag counts | 564-612 | 512-544 | 510-572 |
| At 0.6 of the usual throughput, only silence counts | 564-734 | 556-586 | 572-800 |
| Lag counts up to the throughput deficit (one seed) | 884 | 702 | 708 |
| **Up to four times the deficit, with a faster average** | 564-664 | 512-544 | 510-572 |

At a constant offered load, a fault that delays a probe by 200 ms leaves the connection 200 ms behind its usual
throughput. Added load leaves no deficit. A slower link lengthens the queues of both directions, hence the factor. Hung loops, pauses,
20% loss and longer round trips are detected within their former ranges.

- **Not built:** excusing all of a long heartbeat round trip by queueing. A slow route would then pass for load indefinitely, and throttle every
  region. The price: with router queues of 170 ms each way, one region's overload was judged `slow_link` in simulation.
- **Not built:** sending the overload state in heartbeats. The connection to the third region already shows whether another node would do better.

## Admission

Each row adds to the one above, in simulation.

| Change | Result |
| --- | --- |
| Only completion releases bytes; the target queue and the minimum rate fall with the delay | No election, but the delay oscillated between 0.1 and 1.9 s. When a peer failed, responses stopped, the minimum rate kept its stale value, and 12 MB queued. |
| No minimum rate on an overloaded link; the window changes by 2% per interval and follows the probes' lag | A steady 0.45 s. A light producer waited 0.8 s instead of 2.0 s. After a region's isolation, the goodput **stayed at 0.6**. |
| All lag to a peer counts; a lower floor; the state lasts while the peers report a delay; a returned peer counts | Still 0.41 to 0.66 at 25 s after the heal |
| A peer that carries more than the reference is not suspected for its queue | 0.87 to 0.92 from 35 s after the heal |

The stable state at 0.6: region b led two thirds of the groups, so its link to the returned region c was full. No write waited
for that link, so its queue grew. Region c suspected b for it, which made c unfit to take leaderships back.
**Wrong guesses:** resent entries, and backfill. A count of the messages showed no duplicate. The queue was in b's outbox, which probes bypass.

The first window is 2 MiB whatever the link. With a share of 1 MB/s per broker, a light producer therefore waited 2.3 s once.

## Other amplifiers

| Reaction | Change | Rejected |
| --- | --- | --- |
| A backfilling broker led nothing | It gets its preferred groups and replaces dead leaders | Without the check of its link's queue, survivors waited 57 s. It must not keep an impaired leader's groups: `DegradedNodeTest` caught that. |
| Fixed election timeout | Doubles with each further vote, up to eightfold | Counting pre-vote timeouts too delayed the election after a restart, whose pre-votes wait for the disk check. |
| Resent batches | The window bounds them. After an outage they share the backlog's rate. | A budget in the forwarder would need a second order of proposals. Held writes of a gateway that never lost its peers are still resent at once. |
| Eviction for `slow_process` | Only if a probe is also 225 ms late | |
| Bursts of client requests | 5 ms per loop iteration | Pausing the sockets costs two system calls per request. |

## Real TCP

`harness/overload.py` and `workloads/second-outage.properties` with 8 KB messages, 100 Mbit/s links and no TLS, on 0.2.1 and
`02351840` alternately. The four cases ran side by side on 7 to 11 of 32 cores each, the first three on tmpfs. That was
too much: the machine was 76 to 91% busy, and its host took 31 to 36%, 14 to 16% and 0% of the CPU time in the three rounds.
The third round of 0.2.1 wrote no report, for an unknown reason. **The target of 90% without an election was met in one overload of nine.**

| Case | Figure | 0.2.1 | Now |
| --- | --- | --- | --- |
| 3 times for 10 s, 3 brokers | Goodput | 0.30, 0.46 | 0.63, 0.88, 0.85 |
| | In the next 65 s, of what a full drain needs | 0.39, 0.56 | 0.71, 0.97, 0.77 |
| | Elections | 949, 763 | 0, 0, 0 |
| 1.5 times for 120 s, 3 brokers, Java clients | Goodput | 0.41, 0.62 | 0.68, 0.79, 0.91 |
| | In the next 10 s | 0.40, 0.54 | 0.46, 0.74, **0.01** |
| | Elections; evictions | 2,076, 2,314; 5, 6 | None |
| 3 times for 120 s, 9 brokers | Goodput | 0.36, 0.61 | 0.78, 0.83, 0.85 |
| | In the next 10 s | 0.26, 0.79 | 0.65, 0.86, **0.01** |
| | Elections | 841, 594 | **402, 639, 270** |
| | Failed proposals | 111,319, 123,056 | **22,778, 46,781, 942** |
| Second outage | Longest wait in c, which never failed, s | 139, 20 | 9.3, 0.84, 1.03 |
| | In a after its producers' return, s | 91, 5.8 | 81, 0.83, 1.8 |
| | In b after its producers' return, s | 36, 23 | **34, 10.9, 13.6** |
| | Unacknowledged 3 s after the end | 128,258, 0 | 60,250, 0, 0 |

- The two figures of 0.01 are from the same seconds of one round, as is the burst's 0.77. That suggests a stall of the machine, but it was not traced.
- The second round with 9 brokers reported `not_delivered_to_group` 2,916 times. Consumers had only 3 s to drain, and
  that check also counts those that are still behind; this was not verified.
- The cause of the elections with 9 brokers was not traced.
- In simulation, 6 brokers were at 0.71 to 0.77 about 25 s after a region's isolation. That was not repeated with the last rule.
