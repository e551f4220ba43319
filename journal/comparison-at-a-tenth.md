# 0.3.0 against 0.3.1 on the same machines

## Question

At [full size](where-the-time-goes.md), writes resumed in 2.8 s against 0.9 s in 0.3.0, and more brokers were judged degraded. The hosts differed too, and one machine showed neither. Did the code cause it, and
is the [shared thread](shared-loop-thread.md) the part that did? Only machines whose traffic and hosts take CPU time can answer that. A tenth of the size is the smallest that has substitutes.

## Method

`full-outage` with nine brokers of 4 cores and six client machines of 6. These settings keep each broker's partitions, connections and requests as at full size:

```sh
--set brokers.per.region=3 --set partitions.per.topic=10 --set rate=40000 --set warmup.s=50 --set duration.s=160 \
--set 'faults=15 kill-region a; 17 move-producers a; 45 start-region a; 75 return-producers a; 95 rolling-restart'
```

Two or three such sets of virtual machines ran side by side, and the variants rotated among them. Their processors differ by up to a factor of two. "Host" is the largest share of a broker's cores that its host took in a phase.
A run passes if no wait exceeds 5 s. The 19 runs of this workload that were read back lost, duplicated and reordered nothing; one more was stopped before its read-back had ended.

## Code or hosts

All three variants had the small initial heap. Each cell has the three sets of machines.

| | 0.3.0 | `1248dd98` | The same, with loops that never share a thread |
| --- | --- | --- | --- |
| Host, % | 29, 58, 42 | 45, 43, 60 | 41, 48, 41 |
| Writes resume after the kill, last machine, s | 0.7, 1.1, 0.8 | 0.9, 0.9, 9.4 | 0.7, 3.1, 1.5 |
| Survivors' longest write, s | 1.8, **30**, 5.7 | 3.7, **20**, **27** | 2.1, 5.3, 2.8 |
| Returned region's longest write once its producers are back, s | 4.6, 13, 2.2 | 1.3, 3.9, 3.2 | 1.7, **30**, 1.8 |
| Verdicts `degraded` under load | 0, 6, 0 | 4, 7, 6 | 0, 4, 0 |
| Server cores | 13.5, 14.2, 13.9 | 13.0, 13.8, 13.4 | 12.9, 13.9, 13.8 |

- **The collapse is not new.** Each variant waited 27 to 30 s in its run with the worst host.
- **The slower failover is not shown to be the code's.** It was under 1 s in two of three runs of `1248dd98`.
- **The shared thread probably provoked verdicts,** and gains nothing at this load. Three runs do not prove it. A probe that the peer's own loop delays no longer counts as late.

## After the first fixes of the overload

A spinner with real-time priority took 40% of each core of two brokers of a cell, from second 80. The hosts' own share still dominates, so these single runs show only that long waits remain.

| Commit | Spinners | Host, % | Longest write of a surviving or returned region, s | Verdicts, the start's included |
| --- | --- | --- | --- | --- |
| `1248dd98` | Yes | 59 | 51, and [six failed sends](bugs/new-epoch-overtakes-java-batch.md) | 14 |
| `58e9ea5e` | Yes | 52 | 20 | 3 |
| `4f5558eb` | Yes | 59 | 15 | 4 |
| `4f5558eb` | Yes | 30 | 7.9 | 0 |
| `4f5558eb` | No | 59 | 39 | 8 |

The longest waits came when two of a region's three brokers lost their clients at once, so that the third got all of them.

## The growing heap

Verdicts on brokers with sound hosts coincided with 175 to 545 MB of new heap within 4.5 s; nine tenths of all such periods had under 105 MB. A page's first use costs these machines [2.5 to 5 ms per MB](cold-start.md), on the
loop that allocates. The generators' kernel time rose in the same way, while they fell up to 22 s behind. `925f14cf`, without the rolling restart, and with `-Xms5g` for the generators:

| Broker's heap | Host, % | Verdicts for late responses | Last returned broker is healthy, s | Returned region's longest write, s | Survivors' longest write, s | Checker |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 26, 20, 46 | 5, 2, 1 | 5.1, 4.7, 4.7 | 4.9, 4.9, 9.0 | 1.6, 1.7, 23 | Pass, pass, fail |
| `-Xms2300m -XX:+AlwaysPreTouch` | 25, 28, 58 | 0, 0, 0 | 14, 13, 9.5 | 1.0, 3.0, 9.5 | 1.7, 2.6, 18 | Pass, pass, fail |

So the growth causes such verdicts, but allocating the heap first takes most of the 15 s in which a region must return. **The default stays.** A thread that grows the heap ahead of the loops was not built: it would give every
broker the memory of the busiest. A run at full size should set the generators' `-Xms`; 0.3.0's had pre-touched heaps and the later ones did not, which may explain a part of their difference.

## What stands in the way

All four runs of `925f14cf` whose hosts took under 30% passed. From about 45%, a broker has less CPU time than its load needs, and with three brokers per region its substitutes have too little to spare. Writes then wait 18 to 23 s.
