# Holding writes and commits until the client's timeout

## Problem

A gateway without a leader reported an unknown outcome after 2 s. Apache Kafka's clients get none before their timeout of 30 s, so in short outages only Stretchlog triggered their retry defects: KafkaJS retries a keyless record at another partition and resends a commit behind newer ones, and librdkafka renumbers unanswered batches after an invalid one.

## Options

| Option | Finding |
| --- | --- |
| Raise the forwarder's two timeouts to 28 s | A prototype had no duplicate. It ignores `timeout_ms`, sends batches of clients that have left, and cannot release the clients of an unhealthy broker. |
| A deadline per proposal in the forwarder | Not built. A proposal fails with all its successors, so the shortest timeout of any client would apply to all. |
| Append an idempotent batch again, and rely on its sequence | Not built. It resends payloads under overload, and depends on the producer's state. |
| **`GatewayRetries` for every acknowledged batch** | Chosen. The forwarder's no-op finds out the outcome, and only a batch that was not stored is appended again. |

- A successor of a batch that was given up is not appended again. Its resumable flag predates that failure.
- After a reported failure, definite refusals are not held for 35 s. Otherwise one unavailable partition would limit its connection to one request per timeout.
- Held requests leave the Produce window, and get half of `kafka.request_buffer_bytes`.
- An outcome query that expired after 5 min reported "not stored". With a longer request timeout the gateway would have appended a second copy. It now reports nothing.
- OffsetCommit has no timeout field, and is held for 29 s. Each attempt carries the connection's current age, by which the coordinator orders commits.

**Cost:** one object per batch, and one more round trip after an outage of over 2 s. A leaderless partition blocks its connection for one request timeout.

**Remains:** for KafkaJS, a gateway reads a stored idempotent batch back. If that read fails, as on a cut-off gateway without a replica, the unknown outcome is reported at once. So is one of the appends of `SequenceConflicts`.

## Counts

One run each, on four overloaded cores; Kafka 4.4 with `--kafka`. Single runs give the order of magnitude, not a rate.

| Client and fault | Kafka | 0.2.1 | With the hold |
| --- | --- | --- | --- |
| Keyless KafkaJS, three isolations of 4 s: duplicates | Not run | 6 | 0 |
| librdkafka with invalid records, the same | Not run | 32 | 0 |
| KafkaJS commits, the same: decreases | 0 | 41 | 0 in two runs |
| librdkafka commits, the same | Not run | 0 | Not run |
| Keyless KafkaJS, four kills: duplicates | 1 | Not run | 16 |
| librdkafka with invalid records, four kills | 0 | Not run | 8 |
| KafkaJS commits, four kills: decreases | 134, in 9 of 12 groups | Not run | 247, in all 12 |
| librdkafka commits, four kills | 46, in all 12 groups | Not run | 3, in 3 groups |
| Java splits a batch: inversions | 44 | Not run | 43 |
| Streams is cut off past its session timeout: low counts | 20 of 40 | Not run | 20 of 40 |

- **Wrong guess:** that delayed responses expose a killed Kafka leader's writes. The proxy still delivers them, and there was no duplicate. The two duplicate workloads now delay Kafka's replication instead.
- **A wrong workload:** KafkaJS first had 297 decreases in short outages with the hold, 30 on 0.2.1, and 392 under Kafka's kills. The three printed ones of the 297 were to -1. It committed past the end of an empty topic, and it commits -1 after OFFSET_OUT_OF_RANGE (`setDefaultOffset`). With 10,000 records in the topic, no run had a decrease to -1.

## Conclusions

- **Client defects:** the split batch and Streams, whose counts match Kafka's, and librdkafka's late resend, which is rarer here. @platformatic/kafka was not run.
- The single runs with kills were misleading. Three more each, side by side on a busy machine:

| Client, four kills | Kafka | Stretchlog | Class |
| --- | --- | --- | --- |
| KafkaJS commits: decreases | 302, 326, 443 | 173, 219, 241 | Client defect |
| librdkafka with invalid records: duplicates | 39, 53, 82 | 0, 2, 5 | Client defect |
| Keyless KafkaJS: duplicates | 2, 2, 2 | 17, 17, 18 | |
| The same, with new topics and producers before each kill | 4, 6, 8 | 8, 11, 12 | [Undecidable](bugs/kafkajs-retry-stored-twice.md) |

The first keyless workload was unequal. After one kill, one Kafka broker led every partition, so at the later kills the sends ran out of retries and failed: 3 per
producer, and none on Stretchlog. In the second, 12 sends are expected in flight at the killed brokers of either system. Nearly all of ours have already
reached another region, and half of Kafka's still wait for the follower's next fetch, so Stretchlog does provoke this one more often.

## Holds without a lease

An independent model tester found three ways in which `LeaseBarrier` undid these holds. Each has a test in `LeaseBarrierTest` that failed before its fix.

| Script | Cause | Fix |
| --- | --- | --- |
| `metadata-reorders-held-writes` | A connection's held requests shared the first one's timeout: 1 s for Metadata | A deadline per request |
| `lease-release-overtakes-held-write` | Released writes had started before the connection's suspension, and passed its failed batches | `GatewayRetries` queues a batch behind its partition's failed ones, whoever delayed it |
| `lease-refusal-lowers-offset` | A commit was refused after 1 s, unknown to `CommitResends` | It is held for 29 s, and then its connection is closed |

Suspending the connection for one held request was rejected by reasoning: a redirected producer's pipelined requests would then wait 1 s each.
