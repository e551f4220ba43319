# Consumer takeover

**Problem.** A dark region's partitions were read again after 6 to 9 s: 3 s of eviction timeout, up to
3 s until the survivors' next heartbeat, and the rebalance. A region with slow links was never evicted,
because `RegionMonitor` counted its controller's heartbeats as contact.

All figures are the longest first delivery with real clients, one run each unless several are listed,
on one machine with a load average of 30 to 90 from other work.

## A failed region

`workloads/takeover.properties`: 40 groups that start 370 ms apart. With a common start, all groups share
one phase of heartbeats and commits, and a run tests a single case.

| Version | Members | Delay, s |
| --- | --- | --- |
| Eviction 1.5 s after `RegionStatus` turns bad, heartbeats answered at once | Java, classic | 4.9 |
| And heartbeats that wait for a rebalance | Java, classic | 2.3 |
| | Java, both protocols: cut (16 groups, common start); SIGKILL | 2.3; 2.6 |
| | librdkafka 2.0, classic | 2.3, 2.0 |
| | librdkafka 2.13, both protocols | 2.3 |
| | Java, `commitSync` after every poll | 4.9 |
| And up to five heartbeat retries while an eviction is pending | The same | **3.4: over the 3 s target** |

A cut of 1 s evicted nobody and delayed no delivery between the survivors by more than 0.43 s.

**Where to wait.** The prototype's gateway polled the coordinator every 150 ms. Now it forwards the
heartbeat, and then a copy that the coordinator keeps until the group changes. Two requests are needed
because the gateway must be able to answer at any moment, when the client sends something else.

**Commits end the wait,** since responses leave in order. An automatic commit every 5 s would leave a member
without a waiting heartbeat about 30% of the time (calculated, not run). Both libraries silently repeat a
heartbeat that got `REQUEST_TIMED_OUT`, so the gateway answers with that. It cannot always do so: only a
success renews the client's session timer, and after a success the client is silent for 3 s. A member that
commits after every poll and had its success just before the failure was noticed therefore returns at 3.3 s.

**The consumer protocol** allows one heartbeat in flight, which also carries acknowledgements, so it is not
held. The coordinator sets the interval, and shortens it to 200 ms around an eviction.

## The phases of a first delivery

`takeover.properties` with one broker per region and Java members; two runs on four shared cores, from the brokers' logs.

| Phase | Limit | Measured | Simulated |
| --- | --- | --- | --- |
| The sessions end | 0.25 s, half the heartbeat timeout | 0.26, 0.27 s | 0.27 to 0.34 s |
| The last of 40 groups is evicted | 1.5 s, the eviction timeout | 1.50, 1.42 s | 1.42 to 1.47 s |
| Rebalance, OffsetFetch and Fetch, up to the slowest record | 0.14 s: about seven round trips of 20 ms | 0.31, 0.32 s | To the assignment: 0.05 s; 0.16 to 0.2 s with the consumer protocol |
| Total | 1.9 s | 2.07, 2.01 s | |

Two further runs, on cold brokers and with a load generator that was short of CPU, took 4.8 and 5.9 s. Their evictions came 1.6 to 1.8 s after the end
of the sessions; the rest was not traced. Earlier runs took 2.4 s, and 2.3 s for a killed region with the shape of `full-outage` at 100 messages/s.
Its groups are evicted despite idle partitions, because Java's automatic commits cover those.

At full size (`5c90dcd6`, one run, on hosts that took a median of 7 to 12% of the cores), the sessions ended 0.2 to 0.4 s after the kill, and all 150
groups had their eviction after 1.6 to 2.2 s. The longest first delivery was 2.5 to 3.2 s on 15 of 24 client machines, 3.7 to 4.4 s on six, and over 9 s on
three that their hosts starved. Without a fault, that figure was already 0.6 to 1.5 s on the 21. The six were not traced; a hot topic's successor must
first read up to 5 s of redeliveries, which may explain them.

Of the servers' phases, only the timeout is large. It stays, because a silence of 1 s must evict nobody, and each eviction costs redeliveries and late writes.

**Wrong guess.** In simulation, one session with slow heartbeats kept a dark region healthy for up to 0.7 s longer, and `a801086f` removed that.
But the simulated coordinator had only one fast session with the region. With two, as real brokers have, `RegionSilenceDetector` ends the slow
ones too, and the times were equal with and without the slow session. The change was reverted.

## Which groups are evicted

An eviction removes a member that Apache Kafka would keep, so it needs a fence for each of the member's writers. Otherwise the group waits for the session timeout.

| Writer or state | Fence | Without one |
| --- | --- | --- |
| OffsetCommit | The generation, and [`RejoinFence`](bugs/evicted-member-rejoins-and-commits.md) | |
| A transaction | The generation, and an abort of the open one | Waits, if [a client rejoins in the background](bugs/evicted-member-commits-its-positions.md) or [names no member](bugs/evicted-kafkajs-member-commits.md) |
| Kafka Streams | Its transactional id | [Waits](bugs/streams-counts-regress.md) |
| A Connect task | None | [Waits](bugs/isolated-connect-worker-keeps-task.md) |
| A position without a commit | [The log start](bugs/eviction-replays-future-timestamps.md) | Waits |
| A producer without transactions | None | Is evicted: `evicted-member-writes-behind-successor` |

The last row is the exception. Such a producer names no group, so no broker knows whether a member has one. Applying the rule to it
would give every group without transactions a takeover of 45 s.

## A silent broker

`harness/fault_matrix.py --workloads hot --faults silent`, with four groups, at 1,000 to 1,500 messages/s.

| Version | Java, s | librdkafka 2.0, s |
| --- | --- | --- |
| Other brokers trigger a metadata refresh | 27 | |
| And members whose partitions are all on that broker are evicted | 3.4, 3.5 | 54, 51 |
| And their region cannot add members to the group for 65 s | 3.6, 3.7 | 72, 3.4 |
| And a rebalance evicts members whose gateway is silent | | 3.3, 3.3 |

1. A member with two partitions often fetches from one broker only. Nothing reaches it: it sends its
   Metadata request on the one ready connection, the silent one.
2. Closing an evicted member's connection kept Java out until it had new metadata. librdkafka rejoined,
   got partitions, and fetched them from the silent broker again. The exclusion replaced that step. It costs
   the group one member for 65 s, also behind HAProxy, where the member has moved by then.
3. librdkafka 2.0 keeps its coordinator connection until its own session timeout, and then joins under a
   new id. The group waited for the old id, probably because its queued commits had renewed the session.
4. The load generator could overstate delays: a record that a successor got after 3 s, and an evicted
   member again after 50 s, counted as a first delivery of 50 s. The 51 s above is probably such a case.

Members that only lost their gateway are not evicted at once: they still consume, and would process every
record a second time beside their successor for 30 to 45 s.
