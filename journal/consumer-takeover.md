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
