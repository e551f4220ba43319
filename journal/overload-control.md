# Overload is no failure

## Problem

In 0.2.1, a burst of 10 s at three times the capacity of 100 Mbit/s links left the goodput at 0.43 to 0.77 of that
capacity, often below the base load. Unequal queues got a healthy broker judged degraded. Its leaderships moved onto fewer
links, and the next broker was judged. Admission stopped counting a request after 800 ms, so the queues grew until
followers needed snapshots and proposals failed. A backfilling broker then got no leadership back.

The sections from "Real TCP" on have figures from a dedicated machine, and the last three describe the present design. The others are simulated, or single runs on a busy one.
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

## Saturated BBR connections

The simulator's links lose nothing, so it could not show the cause of those elections. The emulated routers queue one round trip and
then drop. Six saturated connections per direction on 100 Mbit/s and 30 ms, from a script, for 14 to 25 s on a busy machine:

| Sockets | Loss | Longest stall | Shares, MB/s |
| --- | --- | --- | --- |
| BBR, restarted every 9 s, as in 0.2.1 | 22% | **6.2 s** | 1.3 to 4.6 |
| BBR without restarts | 17% | 0.6 s | 1.0 to 5.4 |
| CUBIC | 1.7% | 0.18 s | 1.9 to 2.2 |
| BBR, with a limit that follows the loss in proportion | 3.5 to 7% | 0.7 s | **0.2** to 5.5 |
| The same; slower sockets tolerate more, by the square root | 4 to 5% | 0.6 s | **0.3** to 4.1 |
| **The same, plus 40 KB/s per interval** | 5.5% | 0.23 s | 1.4 to 3.6 |

CUBIC during an overload was built and measured, and not chosen: it carries 0.4 MB/s at 1% path loss, so it needs a way back, which
would oscillate. The limit has no such cliff. One case at a time on an idle 32-core machine, one run per figure:

| Case | Build | Goodput; next 10 s | Elections | Loss |
| --- | --- | --- | --- | --- |
| 1.5 times for 40 s, 3 brokers, Java | New verdicts and admission | 0.92; 0.92 | 0 | 5% |
| 3 times for 50 s, 9 brokers | The same | 0.80; 0.83 | 216, and 21 failed proposals | 9% |
| 3 times for 40 s, 9 brokers | With CUBIC | 0.90; 0.92 | 0 | 0.9% |
| | With the square-root limit | 0.92; 0.96, and 0.87; 0.93 | 0, 0 | 4% |
| 3 times for 120 s, 9 brokers | The same | 0.87; 0.96 | **122** | 4% |

In the last run the goodput was 0.4 for 10 s, one broker was judged degraded at 7 s, and from 50 s on it was 0.97. A limit starts at the
socket's present rate, so it had probably frozen a starved one. The added 40 KB/s answer that, and **have no run on that machine**.

`not_delivered_to_group` recurred once, 16,009 times, on four saturated cores. The report said that the consumers had not reached the final
offsets, and their delay was 80 s at a drain timeout of 2 s. The checker now reports a passed-over record as `skipped_by_group`. The runs on the idle
machine had neither.

## Verdicts during an overload

Each earlier rule excused some lag on one connection. But other brokers' load delays a connection too, and a suspicion of one region was held for
5 to 80 s, until one of the other region met it. Now heartbeats carry the overload, although that was rejected above, and a new suspicion then takes a loss of half the
throughput: with a region's leaders gone, the links carry two thirds, so only then would another node do better. It is not held unless a verdict follows.
A session outlasts its timeout unless another node misses the peer too. `SurgeDetector` does the same for CPU and disk.

| Simulated fault during an overload, four seeds | Before, ms | Now |
| --- | --- | --- |
| Power loss | 423-480 | 433-452 |
| Hung event loop | 4,322-4,805 | 645-1,012 |
| Links fall to a tenth | 275-320 | 302-**532** |
| CPU falls to a tenth | 1,404-1,670 | 692-878 |
| Disk falls to a tenth | 1,699-2,940 | 1,825-**3,194**; 5,451 once with slower disks |

| Change of admission, simulated | Gain |
| --- | --- |
| The gain is per latency and logarithmic, and an overload starts from the measured rate | A light producer beside nine brokers waited 1.3 s instead of 2.0 |
| All gateways follow the longest reported delay | The rate falls with the cube of the delay, so delays that differed by a third left links idle: 0.85 became 0.98 |
| A backlog gets an equal share if live writes overload the cluster alone; a rate limit for large requests | 0.87 after an isolation became 0.96 |

With brokers of 6 MB/s, a light producer waits 2.1 s at the start of a threefold CPU overload: the first window and the bucket are admitted before
any delay shows. `NodeOverloadTest` uses 8 MB/s, which is within the documented sizing.

## Outages at peak

In `second-outage`, the survivors waited 2.7 s when the second region returned. Its broker was judged slow while its code was cold, and the backfilling
region took any impaired node as a reason to give up the groups that it led for that region. The third region then led two thirds. Now only a node that could have had
leaderships counts, and the longest wait from the second failure on was 0.5 s (one run each).

`outage-at-peak` has nine brokers. The survivors waited 0.6 s at the failure and **11.8 s** after the return, which caused 87 elections. The three
returning brokers started at 6.3 MB/s each, on a link with 2.8 MB/s to spare. In `PeakOutageTest`, that costs 0.8 s; starting at 2.1 MB/s, 0.54 s; with a minimum of 1 MB/s
too, 0.28 s. The slower start overshot in one case of `BacklogPriorityTest`, so the rate is now halved at a rise of 100 ms instead of 150. The price is 1.6 s more to reach 6.3 MB/s.

**That did not fix real TCP.** With the slower start and the last pacing limit, a smaller variant (32 KB messages, 120 partitions, four cores of a busy machine, one run) still
waited 13 s. Its goodput was 15 to 17 MB/s for 15 s after the return, of 19.4 offered, and no election preceded the return of leaderships. [The next section](#the-return-at-peak) has the cause.

## The return at peak

A log of each gateway's window, and `ss` once a second, traced that smaller variant. Its survivors waited 24 s, and wrote 3.4 MB/s of 19.4 while backfill copied 20.

| Cause | Evidence | Change | Alone, simulated |
| --- | --- | --- | --- |
| A gateway without writes kept reporting its last delay for as long as its links counted as overloaded. Backfill kept them so. | One returned gateway reported 1,075 ms for 15 s after its last write. | A report ends 1 s after the last response. | A neighbor's 1.8 MB/s became over 20 |
| Every gateway followed the longest delay of any. | One socket's lag of 2.8 s held all six survivors to 0.5 MB/s each, at delays of their own under 30 ms. | Each region's median counts. | |
| Writes yielded to the queue to the returned region once any other connection had queued in the last seconds. | That lag was to a broker that led nothing. | It counts when that broker may lead. | With 60% of the links to it, 1.6 s became under 0.5 |
| Throttled writes wait in gateways and sockets, so backfill saw an empty link and took it. | A live socket had 3 MB unsent at a limit of 3 MB/s, beside 8 MB/s of backfill. | Backfill restarts its window while probes lag by 100 ms under load, or writes wait in an overload. | |
| A reconnecting region reports missing sessions, which confirmed the other survivor's suspicion of a full link. | A survivor was judged degraded 0.4 s after the heal. | A region is no reference in its first 3 s. | The verdict is gone |

A backlog also got an equal share after the survivors had waited for 2 s, which the return alone can cause; it now takes 10 s. **Failed first:** 10 s *in a row* at the
minimum rate never occurred, because the rate flickers, and the goodput of a lasting overload stayed at 0.76. The intervals now add up while the others wait.

With all of these, the smaller variant waited 1.6 s on four saturated cores. `outage-at-peak` on 16 idle cores waited 0.56, 0.42 and 0.56 s.

## A restart at peak

A rolling restart of nine brokers on links that were 52% full made writes wait 2 to 6 s, in three runs on ten cores. A smaller variant showed a cause in `ss`. The restarted broker
gets up to 12 s of retained entries unpaced. That socket took 4.5 to 5 MB/s of a link of 6.25. Its loss started the limits of the two live sockets, at 0.8 to 1.0 MB/s for a demand of 1.1, and
limits converge only in about 7 s. Their queues grew to 1.1 s.

| Option | Outcome |
| --- | --- |
| Pace the replay at a multiple of the live rate | Not built. On links with room it would add about 10 s to each restart. |
| A higher gain of the limits | Not built. A small socket's loss is measured on about 20 packets, so it is noise already. |
| **A socket that is under 20 s old loses 15% per interval with over 1% loss** | 1.6 s became 0.66 s in the smaller variant (one run each, on a busy machine) |

**Not traced:** at full size, the restarting region's producers waited 8 to 19 s. The brokers' metrics rule out admission: requests took 50 to 160 ms, and about 1 MB was buffered per broker.
The waits began with the drain, affected about 3% of the messages, and ended when the broker took its clients back. So some partitions advance at about a fifth of their rate through a substitute.
With one draining broker of two and round trips of 60 ms, light and Java producers waited only 0.95 and 1.3 s. The large run drained five brokers at once.

## Surges and joins

`SurgeDetector` averaged the 250 ms before a surge's first delay into the usual throughput, so the overloaded node then seemed to carry no more than usual. It now goes back to the value of 250 to 500 ms earlier.

`group-join-burst` joins 6,000 groups of three members within 10 s, at three brokers on four busy cores. All were assigned after 41 s, without an eviction or a disconnection.
0.2.1 took 62 s, with 1,942 disconnections and no eviction, so the script does not show the evictions that another client once caused there (one run each).

## A backlog's minimum rate

In `PeakOutageTest`, the survivors' wait rose for as long as the backlog lasted, to 518 ms: three brokers at the minimum rate overfilled the link. The minimum now falls to half
between rises of 100 and 200 ms, which gives 371 ms. Starting at the minimum gave 392 ms, but slows every return.

## Latest runs

Nine brokers per cluster, and two or three clusters side by side on 32 cores. With three, the machine was 70 to 83% busy, so CPU shortage is a part of those figures. Each case ran three times.

| Case | Build | Result |
| --- | --- | --- |
| 3 times for 45 s | Just before `67246122` | Goodput 0.93, 0.898, 0.96; no election |
| 3 times for 120 s, heaps of 1 GiB | `3b84a720` | 0.89, 0.93, 0.92; 0, 24 and 27 elections; 221, 45 and 48 snapshots. In the first, peers lost their connections to one broker and 216 proposals failed; whether it exited was not checked. The last two checks were incomplete, with 3 s to read back. |
| Two regions killed in turn, with moved producers | `088e7643` | Survivors waited 0.5 to 0.6 s at each kill. About 20 s after the second start, they waited 5.5, 4.7 and 0.1 s. |
| Rolling restart for 95 s | `088e7643` | 3.8, 2.6 and 6.1 s |
| | `3b84a720` | 2.4, 0.9 and **16.4 s**, the last when two brokers of the restarting region were judged to respond late. Before the first broker's restart, the cold clusters waited 17.5, 0.9 and 7.6 s. |
| 150,000 partitions in 1,500 topics, 11 cores | `3b84a720` | The creation had not finished after 140 to 150 s, so no region's loss was measured. |

- The elections of the long overload came without a broker's verdict on itself. Rebalancing by bytes starts after 60 s and was new in that build, but that was not checked.
- The runs of `outage-at-peak` had 5 s to drain, and two ended with `FAIL`. Their violations were not printed; consumers that were still behind would explain it. The runs with two kills had 20 s, and passed.
- On `088e7643`, all three clusters stalled together after about 105 s of each run, probably because heaps and tmpfs had filled the memory. Those seconds are left out. The two figures of 0.01 further above look the same.

A later run of `group-join-burst`, with the loops' new defaults and on a saturated machine, failed and was not traced: `FAIL: 18000 of 18000 members were assigned, the last after 66 s, with 0 evictions and 2487 disconnections`

## The median of two gateways

The shared delay first took each region's lower median. With two brokers per region that is the shorter delay, and a backlog drained at 0.88 to 0.92 of the
capacity in four simulated seeds, which failed `LinkOverloadTest`. The upper median gives 0.96 to 0.98 in the same seeds. The window's headroom was the wrong guess: without it the runs were identical.

## Rules in 0.3.0

### Live writes

Each gateway has a window of Produce bytes in replication. A request counts until it is answered, or held for a partition
without a leader. Further requests wait at the gateway, where connections
get equal shares. The window tends to the size at which the gateway's rate times the queueing delay is 4 MiB, so
gateways that share an overloaded link get equal rates. A delay counts once it has lasted for 250 ms, which an
election's does not. The reports of an impaired node are ignored.

Storage pressure on any healthy replica counts as a delay: 100 ms at 0.5, and 900 ms at 0.9.
It lowers the least rate in proportion, so producers settle at the rate of the disks.

### Overload

During an overload of links, CPU or disk, a gateway admits nothing past its window, and paces
large requests. Each gateway follows the longest delay among its own and those of each region's median gateway, so rates are equal, and one stalled connection throttles only its ends. The queue to a peer counts from 10 s after that peer's return. Beyond a delay of
330 ms, the queue that they aim for shrinks with the square of the delay. The excess waits in the producers.

BBR ignores packet loss. So a peer socket that retransmits 5% of its bytes during an overload gets a rate limit, which holds the loss near that. In its first 20 s, a socket carries the entries that a returned peer has missed, so it yields at 1% loss.

`harness/overload.py` on 11 to 16 cores of a 32-core machine, with nine brokers, 100 Mbit/s links, 8 KB messages, no TLS and tmpfs.
The target is a goodput of 0.9 without an election. The journal has the details.

| Load, times the capacity | Build | Goodput in three runs | Elections |
| --- | --- | --- | --- |
| 3 for 45 s | Just before `67246122` | 0.93, **0.898**, 0.96 | None |
| 3 for 120 s | `3b84a720` | **0.89**, 0.93, 0.92 | 0, **24**, **27** |

In `outage-at-peak`, on the first of those builds, the survivors waited **0.59 to 0.62 s** at the failure and 0.42 to **0.56 s** after the return, in three runs.

### A backlog

A broker has a backlog after it has had no replication peer for 1 s, or when it starts while the rest of its region
cannot serve its clients. Its writes are live again 10 s after requests have stopped queueing.

A backlog starts at 2.1 MB/s and doubles about once a second, until the other regions' latency rises. Its batches,
resent ones included, are spread evenly over time. Without live writes in other regions, it is not paced. "Usual" is the lowest latency of the last
one to two minutes, plus up to 15 ms on machines that add delay of their own. A rise that occurs during 10 s at a rate of
at most 2.1 MB/s has another cause, so its 90th percentile is ignored for as long as it recurs.

If the other regions overload the cluster by themselves for 10 s, a backlog gets an equal share meanwhile. A region whose own live rate exceeds the spare capacity does not drain its backlog.

## Moves during an overload

The elections of the long overload fit rebalancing, which starts after 60 s: a move takes its leadership along, and `overload.py` counts that as an election. In simulation, nine
brokers at 1.3 times the links' capacity, with writes to half of the partitions and a delay of 6 s, had 19 elections in 30 s. The real runs' logs are gone, so their cause is inferred.

| A move starts | Elections | Goodput |
| --- | --- | --- |
| As today | 19 | 0.79 |
| Unless most brokers have a long queue on a connection | 11 | 0.79 |
| Unless most brokers or their peers are overloaded | 0 | 0.88 |

The last rule was not kept. It also holds for an overload of CPU or disk, where it would keep an added broker empty for as long as the cluster needs it. A [later fix](bugs/rebalancing-during-overload.md) avoids that.

## Goodput after a return

`LinkOverloadTest` failed with 0.894 after `7cb1b549`, which added two counters to each node's report. Its case of three brokers per region and an isolation had always been at the limit: five seeds gave
0.897 to 0.984 and 0.901 to 0.933 on two earlier commits. After the return, region c's gateways fill their links while those from region a stay at 0.8, and the rates need over 40 s to become equal.

| Change | Goodput from 25 to 40 s, seeds 1 to 6 | Mean |
| --- | --- | --- |
| None | 0.894, 0.916, 0.925, 0.929, 0.909, 0.907 | 0.913 |
| **Gain 0.25 instead of 0.2** | 0.943, 0.922, 0.900, 0.933, 0.917, 0.935 | 0.925 |
| Growth limit times 1.5 | 0.904, 0.903, 0.925, 0.904, 0.887, 0.897 | 0.903 |
| Pacing share times 0.9 | 0.886, 0.957, 0.923, 0.972, 0.878, 0.872 | 0.915 |
| Target delay times 1.1 | 0.943, 0.921, 0.927, 0.906, 0.950, 0.923 | 0.928 |

The higher gain addresses the slow convergence, and lengthens no queue. Its effect is barely larger than the seeds' spread, so the case remains marginal, and it was not measured on real TCP.
Two wrong guesses: rebalancing moves, which cannot start that early, and the survey of log sizes during the fault, without which the result was 0.885.

## Runs with a short drain

The reports of the two failed runs of `outage-at-peak` were not kept. A run with the same drain of 5 s, 32 KB messages and far too little CPU, in which 18,461 sends timed out, also
ended with `FAIL`. Its only violation was `not_delivered_to_group`, and the read-back found all 30,801 acknowledged messages. Two runs of `second-outage` passed.

In the one of them that had enough CPU (32 KB messages, 200 partitions, a busy machine), region c waited at most 2.6 s. The waits of 5 s coincide with `return-producers b`. At that point, b's gateway was
still paced as a backlog, at 1.4 to 4 MB/s of the 6 offered, and its requests queued for up to 4.9 s on average. Whether the earlier figures counted those producers is not known.
