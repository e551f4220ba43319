# The transaction coordinator

## Problem

Flink's exactly-once sink, Streams with `exactly_once_v2` and transactional Spring applications could not run at all. Kafka's coordinator is Scala code that needs its `ReplicaManager`, so it cannot be embedded like the group coordinator. With one replica per region it also costs five round trips between regions for a transaction that writes and commits.

## Where the state lives

| Option | Round trips for a command from a follower's region | Verdict |
| --- | --- | --- |
| A leader-only runtime, like the group coordinator | 2: forward, then replicate | Rejected |
| A deterministic table in the offsets shards | 1: the follower proposes, and commits on its own append | Chosen |
| A new internal topic | 1 | Needs controller changes and more Raft groups, for no gain |

A proposal's result is one `long`. Status, listing, epoch and transaction number fit in 63 bits, so every command but InitProducerId is a plain proposal. Markers need the participants, which the result cannot hold. So each command names its region, and that region's replica sends the markers when it applies the decision. A replica that replays an old log would then send old markers, so it leaves decisions older than 5 s to the leader.

We first guessed that plain proposals would do everywhere. But a broker without a replica forwards to the leader, which costs two round trips, and with several brokers per region most partitions' gateways are such brokers. They now pass the command to their region's replica. With simulated round trips of 50 ms, a registration and a commit take 100 to 125 ms from every broker.

## Offsets: register first

The first design sent the registration and the offsets in parallel, as Produce does, with the partitions' rules, stamps and an orphan check in the shards. We register first, and send the transaction's number with the offsets.

| | Parallel | Registration first |
| --- | --- | --- |
| Mean round trips of `sendOffsetsToTransaction`, derived; Kafka has 3.3 | 1.7 | 2.7 |
| Offsets without a marker | Possible; needs fencing | Impossible while the shard remembers the producer |
| Next transaction's offsets before the previous marker | Refused, with a client backoff | Stored under their own number |

Pending offsets are one record each, in the shard's ordinary key-value state. A first draft had one record per producer, but superseding one offset would have rewritten whole records of other producers in one unbounded command. Separate records also get their order from the state's order of last writes.

## Delayed requests of protocol version 1

A binding of the connection to a transaction number, refused once if missing, protects EndTxn. Two refinements avoid needless refusals. The first transaction of an epoch needs no binding, which covers every commit that Flink resumes. A repetition without an open transaction changes nothing, so it needs none either.

TxnOffsetCommit uses another connection than AddOffsetsToTxn, so a binding would have cost one backoff per transaction. The shard instead remembers the producer's last connection, and requires a retry only after a change of connection or an abort.

Unprotected: a client that sends a request twice on one connection without awaiting a response, and whose second copy is still in the network when the first is answered. No client that we know does that. With client loops, a second copy that has already arrived passes too, because a relayed connection reports no backlog.

## Fencing at eviction

A member's record names the transactional id and number of its last TxnOffsetCommit. The fence applies only if no new producer instance has been initialized since that number. The first design had a separate incarnation counter, which did not fit into the result. A Streams producer is fenced permanently; any other only loses its open transaction.

Not built: aborting configured id prefixes early when their region is lost.

## Timeouts use no wall clock

The leader first compared the confirmed cluster time with the start time that the gateway had proposed. A model tester aborted transactions early with a gateway whose clock was 4.5 s slow, and with one that had been paused: its peers' last reported clocks outvote its own.

| Option | Verdict |
| --- | --- |
| Subtract twice the clock's tolerance | Our first fix. A longer pause defeats it. |
| The leader's monotonic clock | Each leader change starts the timeout again |
| Every replica's monotonic clock, from its apply; the leader records the age in the log every 10 s | Chosen. Each measure is a lower bound. A restart loses up to 10 s and the downtime. It costs one proposal per 10 s of an open transaction. |

## The commit that timed out

`harness/transactions.py` sometimes hung with 500 producers on a starved machine: in 1 of 4 runs on 32 cores, and in 1 of 4 such phases on four. The heap dump is from the latter. We suspected the event loops, a stuck marker and a stuck shard. The client's log had no request and no error, and its heap dump had two batches of the previous transaction that had never been sent. Java's `Sender` reads `accumulator.hasIncomplete()` before it takes the transaction manager's lock. If it stalls there while the application sends and commits, EndTxn overtakes the batches. They then block the next commit, and `close()` without a timeout had hidden that exception.

So the hang was the second symptom of a loss: we had acknowledged a commit without any record. Kafka 4.4 refuses such a commit. Its trunk (`2af3d9adac1`) accepts it, because its coordinator may be stale. Ours cannot be, and now refuses it. A commit that overtakes only its last records is the same requests as a correct run with fewer records, so no broker can detect it. `flush()` prevents both. `java-commit-overtakes-records` shows them.

## Where the time goes

Round trips of 20, 30 and 40 ms; 32 cores; the medians of Java 4.4 with 60 producers. [The manual](../docs/transactions.md#performance) has the ranges.

| | Writes | Commit | Total |
| --- | --- | --- | --- |
| Limit with leaders in all regions: one round trip each, 20 to 40 ms | About 35 ms for the slowest of three groups | About 30 ms | About 65 ms |
| Stretchlog | 36 ms | 33 ms | 69 ms |
| Kafka 4.4 | 240 ms | 71 ms | 312 ms |

The limit is derived. Only a leader in the producer's region could be faster. With 500 producers the writes' p99 is 146 to 179 ms. That is not traced; it would fit one client backoff of 100 ms after a batch has overtaken the previous marker. Kafka's 2.5 s with 500 producers is not traced either.

## Model

`model/transactions.pml` has one producer, a partition, an offsets shard, connections, timeouts, a second instance and the orphan check. It found no violation in the rules as built: 375,141 states for version 1 and 159,167 for version 2 with two transactions and two faults, and 4,309,712 and 3,179,880 with three transactions. Each of twelve removed rules gives a counterexample. It omits several producers, storage, eviction, and the gateway's caches.

| Removed rule | Test of the coordinator |
| --- | --- |
| `END_WITHOUT_NUMBER` | `delayedCommitOfVersion1HasNoEffectOnTheNextTransaction` |
| `REGISTER_IGNORES_MARKERS` | `version1WaitsForThePreviousMarkersAndVersion2DoesNot` |
| `OFFSET_AFTER_MARKER` | `offsetThatArrivesAfterItsMarkerIsRefused` |
| `OFFSET_OF_ANY_CONNECTION` | `delayedOffsetOfACommittedTransactionDoesNotReplaceALaterOne` |
| `OFFSET_IGNORES_ABORT` | `delayedOffsetOfAnAbortedTransactionDoesNotJoinTheNext` |
| `ORPHAN_WITHOUT_FENCE` | `orphanFenceSparesListedParticipantsAndLaterEpochs` |

Each of these tests failed with its rule removed from the code. The other six are rules of partitions and of Produce.

## Real applications

`system-tests/exactly-once/run` cut off region c for at least 20 s under each application, twice: before and after the merge with the replica loops. Every region's output had each input exactly once. The times are from an overloaded machine, and are not reportable figures.

| Application | Output resumed after |
| --- | --- |
| Java 4.4 and 3.9.1, which abort every batch once before they commit it | 2.4 and 2.3 s; 3.9 and 4.7 s |
| Streams 4.4 with a persistent store | 2.7 and 3.2 s |
| Spring Kafka 4.2 | 3.0 and 2.4 s |
| Flink 2.2.1, restored in another region; includes its start | 12.8 and 10.2 s |
| Connect 4.4 file source | 13.4 and 14.2 s |
| librdkafka 2.0.2, whose groups are never evicted | 59 and 71 s |

The first Flink scenario passed without proving much, because the last checkpoint had almost certainly been committed before the cut. An operator now blocks the task between a checkpoint and its commit.

librdkafka's tests 0098, 0103 and 0129 (`a0b50d36e`) pass against a local cluster with `kafka.auto_create_topics`; 0103 needs that setting. Their runner then aborts in `munmap_chunk` while it exits, also when its only test was skipped.

With the default loops and transactions enabled, Streams resumed after 3.0 s, Spring after 2.2 s, Flink after 11.4 s, Connect after 11.8 to 14.1 s and librdkafka after 49 s, all with exact output. One of four Connect runs ended before the cut, because its output lagged by 60 s; its logs were not kept, and the cause is unknown. librdkafka's three tests pass again. 0098 needs RapidJSON and `KAFKA_PATH`, and is otherwise skipped. 0103 failed once on busy cores, in a call with a timeout of 1 ms that sends no request.

## An abort without a registration

If librdkafka's AddPartitionsToTxn has failed, its abort finds the previous transaction's commit, and gets the fatal `INVALID_TXN_STATE`. Accepting it would also confirm an abort that follows a commit whose response was lost, which librdkafka's `ABORTABLE_ERROR` state permits. The failed registration would tell them apart, but the client changes its connection after it. So the error stays, but [the gateway holds the registration](bugs/abort-in-isolation-stops-librdkafka.md).

## Withdrawn

The first version lost records after aborts; see [transaction-aborts.md](transaction-aborts.md).

## Summary of the design in 0.3.0

| Part | Design |
| --- | --- |
| Coordinator | A transactional id hashes to a shard of `__consumer_offsets`. Its state is a deterministic table in that Raft group, so each region runs a command in one round trip. The shard's leader runs the timeouts on monotonic clocks. |
| Produce | With version 2 of the protocol (Java 4), a partition's first batch is appended and registered in parallel, and acknowledged after both. |
| Markers | The region that has proposed a decision sends them, and the shard's leader repeats those that are pending for a second. Each names its transaction's number, so a repetition has no effect. |
| Offsets | They are sent to the group's shard once the transaction lists it, and stay invisible until its marker. An OffsetFetch that requires stable offsets gets `UNSTABLE_OFFSET_COMMIT` meanwhile. |
| Reads | Brokers remove aborted batches from `read_committed` responses. |
| Delayed requests | Version 1 (Java 3, librdkafka, KafkaJS) does not say which transaction a request belongs to. So an abort ends librdkafka's epoch. Otherwise, after an abort or a reconnection, the first request gets a retriable error, and only its retry is executed. |
