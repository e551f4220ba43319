# An invalid batch makes an idempotent producer store valid records twice

Scripts: `invalid-timestamp-duplicates-idempotent-batch` (librdkafka; a client defect, [more frequent on Apache Kafka](../holding-writes.md#conclusions)) and `invalid-batch-duplicates-java-batch` (fixed). Found by an independent model tester.

- **Showed as:** with a few invalid timestamps and isolations of about 5 s, librdkafka 2.0.2 stored 13 valid records twice, in other partitions. 16 Java producers stored 6 twice.
- **Cause:** a batch got NOT_ENOUGH_REPLICAS_AFTER_APPEND and was stored. Before its retry succeeded, another got INVALID_TIMESTAMP. On a permanent error the client starts a new epoch, so the retry arrived as its sequence 0. Java renumbers only that partition (`TransactionManager.handleFailedBatch`), and librdkafka all of them (`rd_kafka_handle_Produce_error`).

## Java: fixed

Only the producer's oldest batch in a partition is refused permanently. `OldestBatches` knows it as sequence 0, as the successor of an acknowledged oldest batch, or as a repeat, because the client resends a batch only once it is the oldest. Any other invalid batch first gets NOT_ENOUGH_REPLICAS. A batch that the client will split is refused at once, since that keeps the epoch.

- **Wrong guess:** that the predecessor's success suffices. An earlier batch can be stored and unanswered.
- **Test:** `SequenceErrorTest.javaClientGetsAPermanentErrorOnlyForItsOldestBatch`. The script has no duplicate.
- **Cost:** a pipelined invalid batch uses one or two of the producer's `retries`, with their backoffs.
- **Remains, by reading:** a stored batch whose retry has become invalid, by its age or a lowered limit, is refused, and its stored successors are renumbered. A permission that is revoked and granted again between two retries renumbers too.

## librdkafka: the attempt failed

We kept the refusal retriable while the connection had a batch of unknown outcome, and also changed a refusal that was still queued behind such a response.

| Brokers per region | Records stored twice, one run each |
| --- | --- |
| 1 | 0 |
| 2 | 3 |

It was not kept. It does not see another gateway's batches, and a batch whose retry goes elsewhere is never resolved, so the invalid one would block its partition until `message.timeout.ms`.

## librdkafka: no broker can decide it

Every permanent error starts a new epoch or stops the producer, and never refusing ends in `message.timeout.ms`, which starts one too. The client keeps sending until it reads the refusal. So let a gateway store batch B and send its response, and let that connection break just before the client reads the refusal.

1. The client has not read B's response. It resends B as sequence 0 of the new epoch.
2. It has read it, and the application sends equal records with equal timestamps. They are sequence 0 of the new epoch.

All brokers receive the same bytes in both histories. Storing the batch duplicates in the first, and acknowledging it without storing loses in the second.
