# Suspects: produce responses, groups and transactions

Verdicts on suspected losses and wrong answers of 0.3.0. "By reading" means that nothing was run.

## Fixed

| Suspect | Entry |
| --- | --- |
| A Java batch that another gateway holds is stored after the refusal of its invalid retry | [held-batch-follows-its-refusal](bugs/held-batch-follows-its-refusal.md) |
| A delayed commit lowers an offset across two gateways | [slow-gateway-lowers-offset](bugs/slow-gateway-lowers-offset.md) |
| A withheld offset acknowledges another batch | [withheld-offset-acknowledges-later-record](bugs/withheld-offset-acknowledges-later-record.md) |
| A late deletion erases a recreated topic's offsets by name | They now have their topic id: [recreated-topic-inherits-sarama-offset](bugs/recreated-topic-inherits-sarama-offset.md). The late deletion itself was not run. |
| A topic's deletion leaves pending offsets; a lost marker widens a deleted group's return | [deleted-group-returns-after-commit](bugs/deleted-group-returns-after-commit.md) |
| Orphans are invisible to the alert | [orphan-is-missing-from-age-metric](bugs/orphan-is-missing-from-age-metric.md) |
| Old TxnOffsetCommit versions get `COORDINATOR_LOAD_IN_PROGRESS` | [kafkajs-offsets-refused-after-abort](bugs/kafkajs-offsets-refused-after-abort.md) |
| librdkafka without a rebalance callback commits a stale transaction after an eviction | [evicted-member-commits-its-positions](bugs/evicted-member-commits-its-positions.md) |
| A Java member fails fatally in a mixed group | [evicted-member-cannot-rejoin-mixed-group](bugs/evicted-member-cannot-rejoin-mixed-group.md) |

## Refuted

| Suspect | Evidence |
| --- | --- |
| A congested link drops the `read_committed` filter | `ReadCommittedTest.readThatACongestedLinkTurnsIntoATransferIsFiltered` passes, and fails without that branch of `PartitionNode`. |
| kafka-python gets KafkaJS's stamp, which is safe only for a client that reuses a failed batch's sequence | By reading 2.3.0: it has one request in flight, and raises a sequence only after a success. Newer sarama was not read. |

## A client's defect

`recreated-topic-reorders-java-producer`, from an independent model tester: the Java client resends a refused pipeline in reverse, and
a deleted topic's batches must be refused. Its tester saw the script fail against Apache Kafka 4.4 too. Not built: storing them in the
name's next topic, which cannot help while none exists, and a final error, which would drop records that Apache Kafka stores.

`kafkajs-forgotten-retry-stored-twice`, which sends the client's requests itself: with overlapping sends, KafkaJS retries a stored batch with
a later sequence. A partition recognizes that for its latest 4,096 such batches, and stores the retry after 2,048 further reuses. Apache Kafka
recognizes none. Not built: refusing reuses while the table is full. Entries stay for as long as their producer's state, at least a day,
so that would bring back `kafkajs-stuck-after-failed-send` for applications that await each send.

## No server can decide

| Suspect | Why |
| --- | --- |
| An evicted member's queued writes follow its successor's | Confirmed: `evicted-member-writes-behind-successor`. A Produce request without a transaction names no group, so the member's batch equals that of any other producer of its region, which must be stored. Only never evicting avoids it, which would give every group a takeover of 45 s. Apache Kafka has it after that time: `streams-long-outage-regresses`. |
| KafkaJS duplicates or loses records inside a committed transaction | After a retriable error it partitions its records again, and after a failed or unawaited `send` it can still commit. Its requests equal those of a correct run with other records. `kafkajs-fails-after-abort.py --kafka` has shown both [on Apache Kafka](transaction-aborts.md), and was not run again. |
| Flink loses a checkpoint whose transaction is aborted before the restore | By reading: that takes the job's own timeout, an operator's termination or a new producer with its id, each of which must abort, as in Apache Kafka. No eviction fences it, because it commits no offsets in a transaction. The loss by a recovery from a single copy is that recovery's stated price. |
| Protocol 1 accepts a delayed second copy of a request on one connection | By reading: a second TxnOffsetCommit that arrives during the next transaction has the bytes of that transaction's own. A second EndTxn precedes the next registration on its connection, and changes nothing. KafkaJS 2.2.4 and kafka-python 2.3.0 send no such copy. |
| A Connect worker that is cut off in a rebalance, or stops slowly, runs beside its successor | By reading: workers are never evicted, so the timing is Apache Kafka's. The worker's records name no task unless its source is exactly-once. No script. |
| A group listing spans the restart of all brokers of its region, or over 60 s | A request names neither its listing nor the other brokers that are asked: [the two histories](bugs/list-groups-omits-groups.md#failed-attempts-at-the-two-remaining-cases). Records on disk would cover the restarts, but not the duration. Not run. |

## Not reached

Aborted ranges at the tombstone horizon, which a model tester has refuted by reading. The errors and stalls among the leads: a topic's
re-creation during a transaction of protocol 1, aiokafka 0.7.2 at an abort marker, Streams at a region's return with ACLs, and the
quadratic registration.
