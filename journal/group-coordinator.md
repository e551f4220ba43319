# Running Kafka's group coordinator on the event loop

## Problem

Consumer groups need two protocols and many years of edge cases, so the logic comes from `kafka-group-coordinator`. The question was at which level to embed it, and how to keep two promises that the library does not: committed offsets never go back, and a dark region's partitions are read again within 10 s.

## Where to embed

| Option | Finding |
| --- | --- |
| `GroupCoordinatorService` with our `PartitionWriter` and loader (the first plan) | Rejected after reading its source, not built. It starts event, background and timer threads, so every request and every high watermark crosses threads twice. It takes metadata only as KRaft images, and `onMetadataUpdate` blocks its caller until topic deletions have been written, which would deadlock our loop. Its reads do not check leadership. It cannot run in simulated time. |
| `GroupCoordinatorShard` directly (chosen) | The shard is a single-threaded state machine whose timer, executor, clock and metadata are interfaces. Replacing the runtime took `ShardRuntime`, `ShardWriter` and `ShardTimers`; request validation moved to the gateway. No threads, and it runs on the simulator. |

The library's timeline snapshots are unused. A read takes the latest state and waits until that has committed and leadership is confirmed. A failed write discards the shard, which reloads behind a barrier entry. Each command names the version it builds on, so that nothing applies after a lost one.

Costs: assignors and regular expressions run on the core loop. In a cold JVM on a busy machine, the first load took 56 ms and the first operations up to 87 ms each, presumably class loading; creating the configuration took 250 ms, at start-up. The library draws classic member ids from its own random source, so a simulation seed does not fix them.

## Stale commits

Forwarding adds a hazard that Kafka does not have: a paused gateway can deliver a commit after its client has timed out, moved and committed further. Member and generation are still valid.

- Taking the maximum offset breaks seeks and resets.
- Sequence numbers per gateway do not order two gateways.
- Correlation ids are per connection in some clients.
- Chosen: the coordinator refuses a commit that lowers an offset and returns the current offsets. The gateway repeats it as a compare-and-set only if the client's connection is still open and no earlier attempt may have run. Ordinary commits pay nothing, and safety uses no clock.

Not covered: a gateway that never sees the abandoned connection close, because the network between client and gateway dropped the FIN, will confirm the stale commit. A stale commit can also raise an offset after a seek back.

A commit takes up to two WAN round trips, so serial handling would build an unbounded backlog under `commitAsync` after every poll. Commits are pipelined and merged per member: in the test, the last of 500 commits sent 1 ms apart is answered within 300 ms.

## Region eviction

- Storing the region in the member's `clientHost` would have been free, but the classic protocol fixes that field at the first join, and clients can move. Regions are separate records.
- A classic group is persisted only when a rebalance completes. A successor would load members that left just before, and wait 45 s for them, so departures are replicated too.
- Expiring unused member ids after 3 s would have avoided tracking them, but would starve a Java consumer that polls less often than that.
- Silence is measured by heartbeat counts, not by session state, because sessions with slow heartbeats outlive their peers.

## Measurements

Simulated time, with real transport, storage and replication, and model clients with default timing. Six members, two per region; 150 seeds per protocol, a third of them darkening the coordinator's region. Fetching offsets and records comes on top.

| | Classic, eager | Consumer protocol, 1.5 s heartbeat |
| --- | --- | --- |
| Silent cut until the survivors own all partitions: min / median / max | 3.3 / 5.2 / 6.3 s | 3.2 / 4.2 / 4.7 s |
| Longest time without an owner when the region returns: median / max | 0.14 / 3.0 s | 1.2 / 1.6 s |

300 seeds of the random fault test (pauses, power loss, isolation, connection resets) saw no offset go back. Three planted bugs were each caught by several tests: no rewind check, reads without confirmation, and a successor that ignores member records.

One mistake that the tests found: JoinGroup version 0 has no rebalance timeout, and the default that Kafka's request class fills in is lost when the request is serialized again for forwarding.

## Rules in 0.3.0

### Path of a request

1. A group id hashes to a **shard**, a partition of the internal topic `__consumer_offsets`. Each shard is a Raft group with one replica per region. Its state is a key-value table, so the topic cannot be consumed.
2. FindCoordinator names a live broker of the client's region, normally that region's replica of the shard. This **gateway** authorizes the request and forwards it with the client's id, address and principal.
3. The **coordinator** runs on the shard's Raft leader, in any region. A commit is acknowledged once it is durable in two regions.

While a shard has no leader, the gateway holds its requests for up to 2 s and then answers NOT_COORDINATOR, which clients retry. It holds an OffsetCommit for 29 s, unless its region has a better gateway. librdkafka would not repeat an OffsetFetch after that error, so it gets COORDINATOR_LOAD_IN_PROGRESS. A ConsumerGroupHeartbeat, DeleteGroups or OffsetDelete that was in flight when its coordinator failed gets that error at once.

### Committed offsets

- OffsetFetch, DescribeGroups, ConsumerGroupDescribe and ListGroups are answered by a coordinator that has confirmed its leadership. They return current state or a retriable error, so an isolated region answers none of them. Unlike Kafka, OffsetFetch ignores the member id and epoch, so that an evicted consumer's `poll` does not throw.
- A delayed or resent commit never lowers an offset. A deliberate one does (after `seek`, or a reset by an admin tool): it takes one more round trip, and the client must keep its connection open until the response.
- librdkafka resends a failed commit behind newer ones. So its commit that lowers an offset fails with `REBALANCE_IN_PROGRESS` if the same offsets have failed on its connection before, for 5 s after any retriable commit error, and for 5 s after a consumer or admin client has reconnected, unless it has joined again. A reset of offsets that members have committed is exempt. Repeat a deliberate one.
- A lower commit of an @platformatic/kafka consumer fails with `POLICY_VIOLATION` if the same offsets have failed on its connection before, for 5 s after a retriable commit error, and for 5 s after the member has moved to another connection. Repeat a deliberate one.
- A commit whose connection closes before it is forwarded is dropped.
- A commit applies only on the connection that last committed its partitions, or on one opened since. Any other may have been delayed, so it fails with `NOT_COORDINATOR` (`COORDINATOR_LOAD_IN_PROGRESS` for librdkafka), and its connection is closed. Consumers and Java's admin client retry on a new one; repeat a reset of librdkafka's admin client. The last committer waits for up to 1 s meanwhile, so that it cannot starve another. Other members and later generations or epochs are exempt.
- Connections to different brokers are compared by time. A client must therefore wait longer for a commit, before it abandons the connection, than forwarding takes and than two successive coordinators' clocks differ. Default request timeouts do.
- A stale commit passes for a seek if librdkafka or @platformatic/kafka resends it after those 5 s, or if KafkaJS resends one that was not awaited.
- Commits are pipelined. Those of one member and connection that wait for an earlier one are merged, so `commitAsync` after every poll builds no backlog.
- Deleting a topic deletes its offsets, and a new topic of the same name starts without any. A shard that had no coordinator then deletes them once a controller has confirmed the deletion.
- An offset expires after the retention, counted from its commit or from the departure of its topic's last subscriber, whichever is later.

A commit costs 10 ms at the gateway, and up to two round trips between regions: gateway to leader, and leader to its nearest follower.

### Listing groups

Admin clients ask all brokers of their region. Each broker lists all groups for clients that remove duplicates: Java, and kafka-python and sarama with their default client ids. For any other client one broker notifies the rest and lists all groups, and the rest list none. A broker that gets no notice for the same principal and client id within 2 s takes that role itself, so an old list of brokers is enough. Give admin clients distinct ids: the notice for one can empty the answer to another.

A broker returns COORDINATOR_NOT_AVAILABLE, and no partial or duplicate list, if a shard has no leader or another broker may have answered the same listing. Repeat the listing; after a restart it can fail for up to 60 s. For clients other than Java and librdkafka the broker closes the connection instead, because sarama ignores that error. A `ClusterAdmin` of sarama 1.22 then keeps returning `EOF`; create a new one. librdkafka from 2.10 also asks a draining broker; if that stops first, the listing waits for its return or times out.
