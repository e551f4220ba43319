# Region loss and full size on separate machines

## Consumers stayed stuck after their region had restarted

On `dense`, killing a region and starting it again left 4% of that region's partitions unread for good,
in six of seven runs (one of them may only have been slow backfill). Cuts never did it. All of a consumer's partitions on one broker stopped together.

We suspected, in turn, a lost callback of a gap read, a cached routing error, and the new Fetch pacing.
Reading the code ruled out none and confirmed none. A dump of both sides did: the client's fetch session
had 11 partitions and the broker's had 16 or 40.

With no broker reachable, the Java client rebootstraps and forgets its topic ids. It opens the next
session by topic name, learns the ids, and continues the *same* session by id. The broker then held
partitions under both keys and answered for the old ones with a zero id, which the client discards.
Kafka answers `FETCH_SESSION_TOPIC_ID_ERROR`, and now we do too. The simulator could not have found
this, because it has no Kafka layer.

## A restarted broker failed its own health check

With 5,000 replicas, each snapshot record held the WAL until that partition's segment was synced. The
series took over 3 s, which counted as a stalled disk, so the broker ended its sessions. Progress now
resets the stall timer, and the syncs run in parallel.

## First run at full size

`full` passed the checker through a 30 s cut: 144 million messages, 577 million deliveries.

- Cost per broker was 0.85 cores, as on `tenth`.
- The virtual network was the limit: a ping from client to broker took 25 ms (p50) and 84 ms (p99), and
  its tunnels used more CPU than the brokers.
- The longest wait in the surviving regions was 1.7 s at the cut, and 4.7 s at the *return*. The
  returning clients flushed 30 s of messages, and each gateway kept 128 MiB of them in flight.
- Backfill ran at only 20 to 44 MB/s until the load stopped; see `backfill-pacing.md`.
- 93 nodes asked for a permit at once. The permit rounds kept a one-core controller's loop busy for over
  5 s, so they now slow down with the number of waiting permits. The gate correctly granted nothing
  outside the returning region while it had gaps, so the rolling restart did not finish under load.
- A few consumers were 17 to 43 s behind before any fault, and stayed so. We did not find out whether
  their machines or their disk reads were the limit.

The first Kafka run at this size was void: topic creation failed part of the way.

## Second run at full size

Commit `48be8b6`, with `kafka.request_buffer_bytes` at 16 MiB to test the guess about the return. The wait
at the return fell from 4.7 to 2.1 s, and the wait at the cut was 1.8 s. But the run **failed the
checker**, so the setting did not become the default.

- All 180,009,239 acknowledged messages were stored, and no send failed. 1.6 million deliveries were
  missing after the 30 s drain, with region `a`'s consumers up to 153 s behind.
- Region `a`'s sends waited 12 to 22 s about ten times during the rolling restart, and 12 s at the start,
  before any fault. The other regions waited at most 1.3 s during the restart. One machine in `a` lost 1.7
  of its 4 cores to its host. The smaller buffer and the restarts themselves are the other suspects. None
  is proven.
- The rolling restart got 30 of 93 permits in 335 s. A one-core controller's loop was still stuck for over 5 s.
- Kafka used 156 cores against our 74.7, with a p50 of 426 ms. Its p99 of 22 s was start-up
  backlog, and its failed sends came from our 20 s drain timeout.

## Region loss on `dense`

The survivors' longest acknowledgement waits on successive commits, in ms: `a` cut 856 and 864; `b` killed
700, 897 and 995; `c` cut 1,163 and 795; `a` killed 1,155 and 963; `c` killed 868 and 954.

Six runs on `0876892` were void, because our script started the load before the topics existed everywhere
and the checker reported them incomplete. Their waits were 975, 766, 815, 1,286, 762 and 819 ms. Three of
them had deliveries 26 to 51 s late, which we did not explain.

The six runs on `056ada3` are in `docs/performance.md`. The two without idempotence failed the checker with
duplicates and reordering. Stored minus acknowledged equalled the duplicates exactly, so nothing was lost.
The checker should learn to exempt only the failed region's producers; until then these runs do not prove
that the survivors' producers had no duplicates.

## The second run, explained

Per-second metrics of a rolling restart on `tenth` reproduced its symptoms.

| Symptom | Cause | Entry |
| --- | --- | --- |
| Consumers far behind after each restart | Every restart left gaps, and gap reads failed at once while backfill had collapsed | [Tail-first threshold](tail-first-threshold.md) |
| A long wait before any fault | The load generator's own start | [Tail latency](tail-latency.md) |
| Sends that waited 12 to 22 s | Not reproduced. Probably the 16 MiB budget: it was polled unfairly, and the third run showed what a small limit does to hot producers. | [Admitting a backlog](produce-admission.md) |

## Third run at full size

Commit `b289a23`, with brokers on 3 cores to save machine time, and stopped before the checker had finished.
Brokers used 63 cores, down from 76.

- **Three cores were too few.** The network tunnel takes 1.2 at a higher priority, and the host takes some. The
  loops of the worst brokers made 20 to 50 passes a second instead of 600. Their backfill fell below 1 MB/s.
- **The Produce window starved hot producers.** On those brokers a write took 300 to 450 ms at the normal rate,
  so 2 MiB in flight admitted less than the offered load. Fair queueing put the whole deficit on the busiest
  connections, which waited 10 to 13 s while the broker substituted for a restarting one. A limit on bytes in
  flight needs a floor that is a rate.
- **Slow consumers.** One client machine lost 3.5 of its 8 cores to its host and had pings of 53 ms (p50).
  Deliveries in its region were up to 59 s late. A Java consumer's 64 KiB receive buffer allows about 2 MB/s per
  connection at that round trip, which is less than a hot partition carries. This may also explain the first run.
- **The return** took 6.8 s in one of 30 cells. Its link between the two surviving regions lost a fifth of its
  bytes and had 17 MB queued.
- The cut took 1.8 s; 3 of 60 surviving brokers had a request of over 1 s.
- The gate granted 25 permits in 71 s.
- Substitutes were chosen per partition, and client connections per broker rose from 650 to 1,200. They are now
  chosen per eight consecutive partitions. That change was not timed by itself.

## Fourth run at full size

Commit `a7f2381`, with 4-core brokers again. The figures are in `docs/performance.md`. The machines had to be
released during the read-back, so the checker covers 10,768 of 15,000 partitions. The run should have been
scheduled with more margin.

The long waits again came from single cells: at the return, 95% of the surviving brokers' requests of over 1 s
were in the cell whose machine in `b` lost 1.35 cores to its host. During the restart, 84% were in the cell of
the broker with three times the retransmissions of any other. A producer talks to a dozen brokers, so one such
cell sets the maximum of every client machine.

That does not excuse the product. The minimum Produce rate lets a backlog overrun a cell that has little
capacity to spare, and a gateway cannot acknowledge until its own replica has the entry. Not built: answering
the producer from the leader's result when the local replica lags, and separate queues for live and backlog
writes on a peer connection.

Most brokers closed their gaps within 11 s of the return. A few took 100 to 140 s.

## 0.3.0: the questions

The fourth run is over 400 commits old, and one 32-core machine carries a third of the rate on three brokers. It cannot show:

1. Whether 90 brokers keep the promises at 400,000 messages/s when the busiest region is killed, its producers move, it returns, and every node restarts (`full-outage`). The leases, the gate and the elections of 93 nodes, and the slowest of 30 cells, exist only at that size.
2. How few brokers carry that rate on such machines, and what limits them.

The smallest cluster for the first has 90 brokers on 4 cores (3 were too few), three controllers on 2, and 24 client machines on 8. Java clients alone would need 160 cores before the outage and half as much again per survivor in it, so three quarters of the clients are light.

## Fifth run

Commit `6277f057`, before several loops, compression at rest and the fix of stale delay reports. The figures are in
[performance](../docs/performance.md#full-size). It is the first full-size run whose read-back finished, and the first with moved producers.
Brokers used 0.8 to 1.4 of their 4 cores throughout, and their mean Produce latency was 36 to 185 ms.

| Symptom | Finding | State |
| --- | --- | --- |
| Region `a` never caught up | Nine of its 30 gateways admitted 1 to 2 MB/s for 400 s, against a live rate of 5.5, with up to 139 MB of requests waiting. That is the backlog's minimum rate. The other regions' latency varies by more than the 16 ms allowance on these machines, and a backlog ends only when its requests stop waiting. | A rise that persists at the minimum rate is now ignored. `BacklogPriorityTest` drained under 2.5 MB/s before and over 8 after. Not repeated at full size. |
| Backfill at 2 to 4 MB/s | Twelve brokers were done within 125 s of their start, 15 after 170 to 440 s, and three not at the end. Backfill yields to the same signal while a backlog lasts. | The same change; its own pacing may contribute. |
| Waits of 35 to 47 s in the outage | Only on the three client machines whose send lag was 12 to 28 s. They used 3.5 to 4.4 cores meanwhile and the others 6.7 of 8, so a thread of the generator is the suspect. | Not traced. Use 12 client machines per region. |
| 1.2 to 1.7 s at the kill, up to 4.5 s in the outage | Waits of 0.9 to 1.6 s occurred without any fault, on client machines with 5.5 busy cores, one of them a saturated tunnel process. | Not separated from the machines' noise. |
| 13 to 19.5 s in the rolling restart | On every client machine of the restarting region, with a send lag of at most 0.5 s. Its brokers had no long queues, so the time passes in the clients, during handovers. The output does not tell Java from light clients. | Not traced |
| 12,574 sends failed in `c` | `OUT_OF_ORDER_SEQUENCE_NUMBER`, on two machines. The Java client retries every such error. The light one gave up if the batch's predecessor had been acknowledged meanwhile, and then failed all later ones of the partition. Inferred from reading. | It now fails only a batch that had no unacknowledged predecessor when it was sent. |
| 1.5 million sends failed in `a` | Timeouts behind the paced gateways. | |

The second question is open: the generator limits this set-up before the brokers do.

## Sixth run: the questions

1. Where does the time of each phase go, now that brokers have several loops, and which machines are last? See [the table](where-the-time-goes.md).
2. Does the change of the backlog's pacing end the returned region's wait, and which clients wait in a rolling restart?
3. With 12 client machines per region, how few brokers carry the rate?

## Sixth to tenth runs

All had 36 client machines. The [table](where-the-time-goes.md) compares the sixth, seventh and tenth, which were `full-outage`.

- **Sixth** (`2589f25c`): the cluster [collapsed](health-at-scale.md) in the rolling restart, so the checker could not read it back.
- **Seventh** (`99d09435` with the bounds on health reports): 198 million messages passed the checker. Its logs showed the [causes of the waits in a restart](rolling-restart.md).
- **Eighth** (the same code, 30 brokers, no fault): 200,000 messages/s had a p99 of 1.7 s. At 300,000 the busiest gateways fell behind, and the throughput stayed at 320,000 under offers of 400,000 and 500,000.
  The machines were 16% idle, and nothing collapsed. 6,319 sends timed out; all others passed the checker.
- **Ninth** (`a040f578`, 60 brokers, no fault): 400,000 and then 500,000 messages/s for 50 s each, with medians of 155 and 182 ms and a p99 of 823 and 619 ms. `PASS`.
- **Tenth** (`4b8757b8`): the first in which every node restarted. Eight sends failed, all in the region that was killed.

So the fewest such brokers for 400,000 messages/s are more than 30 and at most 60, without a fault. CPU limits them: a broker got about 1.8 of its 4 cores, and the tunnel most of the rest.
Both of those runs had five loops per broker. Whether 60 brokers survive a region's loss was not run.

## 0.3.1: the questions

One machine shows the returned region's wait and the cold broker only on cores that are pinned and quiet. It cannot show:

1. Whether the returned region's writes and backfill keep their bounds when the other regions' latency is as noisy as that of 60 virtual machines.
2. How long 18 waves of restarts take, and how long the slowest of 90 cold brokers keeps its clients waiting.
3. What a message costs when each broker has 650 connections and every packet passes a tunnel.

The cluster is that of the tenth run: 90 brokers on 4 cores, three controllers on 2, and 36 client machines on 8.

Three runs followed; [the table](where-the-time-goes.md) has them. They leave a fourth question: which of their waits the hosts caused, and which the new code. That needs both releases on the same machines.

## After the fixes of the overload: the question

Those fixes have run only [at a tenth](comparison-at-a-tenth.md), where a region has two substitutes and the gate restarts one broker at a time. Do 90 brokers keep the 15 s through a region's return and
a whole rolling restart, with five brokers down at once? No smaller cluster has that, so the cluster is the same, `full-outage` is unchanged, and the generators get `-Xms5g`.

The other regions' writes did; the returned region's backlog and two generators' consumers did not. See [the table](where-the-time-goes.md#the-table-of-031).
