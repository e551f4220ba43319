# Bounding the remembered producers

## Problem

Each idempotent producer costs 193 bytes of heap (measured over 250,000) in every partition that it writes to. Applications that create a producer per message have exhausted Kafka brokers' heaps. The table decides whether a batch is written, so all replicas must evict the same producers at the same log position.

## Options

| Option | Verdict |
| --- | --- |
| Expire by the local clock | Replicas diverge |
| Expire by batch timestamps | Deterministic, but one client with a wrong clock evicts everyone or no one |
| Count limit per partition | Deterministic, but 33,000 partitions times any useful limit bounds nothing |
| Count limit, plus a replicated eviction command that a broker proposes when its total is over budget | Chosen |

The limit is 16,384 per partition, above the 15,000 producer instances of the headroom target. Over 250,000 in total, a broker proposes "evict the producers whose last batch is below offset X", where X was the end offset at least two minutes earlier. The budget is therefore soft by a few minutes of churn. Evicting sooner would forget producers that may still retry, and write duplicates.

## What an evicted producer gets

Kafka accepts any sequence from an unknown producer. That reorders a new producer whose first batch failed and whose second arrives. We always refuse a nonzero first sequence with UNKNOWN_PRODUCER_ID, which asks the client to start a new epoch. (At first a partition that had never evicted answered OUT_OF_ORDER_SEQUENCE_NUMBER, which was wrong for a recreated topic: see design-review.md.) A Bloom filter of evicted ids would have allowed accepting only those, but it saturates under exactly the churn that causes eviction. The price is that a client that does not handle UNKNOWN_PRODUCER_ID reports an error after an eviction.

Checked once on a local cluster: after 16,500 other producers had written to its partition, a default Java 4.4 producer recovered with one retry and wrote no duplicate. Other clients are untested.

A retry older than the last five batches gets DUPLICATE_SEQUENCE_NUMBER and not an out-of-order error, on which a client would bump its epoch and write the batch again. This is sound only because every epoch starts at sequence 0 and skips none.

## Second design: a day of state, and resumption

Two guesses above were wrong. The design's own 3,000 producers write to 100 partitions each, which is 300,000 states where a region has one broker. And librdkafka treats UNKNOWN_PRODUCER_ID as fatal if the batch was retried before, and retries for 5 minutes, not 2.

### Memory

15,000 producers make 1.5 million states. Each is now one byte array of varints, updated in place, and the eviction queue is built only when a table is full. With 1.5 million states of five batches and 8-byte references, on a busy machine:

| Producers per partition | Heap per state | Check of a batch | Snapshot per state |
| --- | --- | --- | --- |
| 85 | 94 B | 163 ns | 41 B, 323 ns |
| 100 | 86 B | 175 ns | 41 B, 338 ns |
| 15,000 | 75 B | 160 ns | 41 B, 315 ns |

A checkpoint still writes every state of each changed partition: 61 MB and 0.5 s of CPU for all 1.5 million.

The limit is a sixth of the heap. Above it, the largest tables are cut to an equal share, so one application that creates a producer per message does not evict other topics' producers. A million such producers on a 256 MiB heap left 95 MB live. Refusing new producers instead would rule out every duplicate, but that application would then block all new producers of its partitions.

### A producer without state

| Option | Verdict |
| --- | --- |
| Refuse every nonzero sequence | Stops librdkafka |
| Accept any sequence, as Kafka does | If batch 5 fails and 6 arrives, 5 can never be stored in order. The old rule for old retries would even have acknowledged it. |
| Accept a batch that follows no failure on its connection | Chosen |

The gateway sees a connection's batches in order, so it knows whether an earlier one failed (`FailedSequences`), and marks the batch. The state records the first stored sequence, and only sequences from there on count as duplicates. The Java client keeps UNKNOWN_PRODUCER_ID: it can have batches in flight at two brokers, and it recovers. The rule assumes that other clients do not send a partition's batches on two connections at once.

With the topic recreated and the region then cut off for 4 s, librdkafka 2.0.2 stored 0 of 80 records on `6a85a4c` and stores 80 now. Java 4.4 stored all 80 once and in order on both.

## Two acknowledgements without an offset

One `dense-return` run on `34c8f28`, with default Java 4.4 producers, was `INCOMPLETE`: two acknowledgements in the restarted region had no offset. Both records are in the log. The load generator counts such a send as one of unknown outcome, and the run had no others:

| Total of all nine shards | Count |
| --- | --- |
| `acks_without_offset` | 2 |
| `unknown_outcome` | 2 |
| `stored_with_unknown_outcome` (two different producers) | 2 |
| `acknowledged`, with an offset | 4,246,253 |
| `stored` | 4,246,255 |
| `distinct_deliveries` | 4,246,255 |

The checks for duplicates and producer order cover every stored record, and found nothing. The run's 150 failed sends timed out waiting for metadata, before the client buffered them.

**Cause.** The broker answered DUPLICATE_SEQUENCE_NUMBER, which the Java client reports as success. We also suspected a result lost in a snapshot installation. But `Forwarder` resends a proposal whose result `OriginTable` lacks, and `ApplyResult` decodes no negative result as success.

The client's limit of five requests in flight applies to a connection. Its `RecordAccumulator` holds back only retries behind an unanswered batch, not new batches. So this can happen when a partition's gateway changes:

1. The old gateway stores batch N, and its response is delayed.
2. The client refreshes its metadata, and the new gateway stores N+1 to N+5. That evicts N's offset.
3. N's request fails or its connection closes, and the client retries N.

The run has no request trace, so this sequence is inferred from the code and was not reproduced. The logs show its precondition: in the first seven seconds of serving, two of the three restarted brokers were judged degraded for lack of CPU time, and their clients were moved.

**Safety.** `ProducerTable` appends only the next sequence, so the stored sequences of an epoch are contiguous from `minStoredSequence`. `ProducerState` reports a duplicate only for a batch inside that range. `6a85a4c` gives the same answer, with a range that starts at 0.

**Not changed.** More offsets per producer would cost heap in every state, and no fixed count suffices, because the client does not limit the batches that overtake N. The benchmark's checker still says `INCOMPLETE` for such a run. The totals settle it only if, as here, every send of unknown outcome is stored.
