# librdkafka's first batch is lost if one of its threads stalls

Script: `librdkafka-first-batch-overtaken`. Predicted by reading [the earlier fix](librdkafka-first-batch-lost.md). The false delivery report is [fixed from feature level 2](#a-success-that-implies-nothing).

- **Showed as:** with the old gateway's thread asleep for 1 s in the log callback, 1 of 16,527 records was reported as delivered and not stored, and 5 of 10 producers stopped with a fatal error. Without the sleep none did. No run without an injected stall has shown it.
- **Cause:** that thread has taken batch 0 out of the in-flight count and has not requeued it. The new gateway's thread starts two rounds with batch 1, which then resumes. The client takes a later success as proof of batch 0, or resends it and stops at the sequence error.
- **Wrong guess:** comparing a duplicate with the stored batch. The lost batch is never acknowledged by a broker; `rd_kafka_dr_implicit_ack` reports it.

## Fix

The race needs an error for batch 0 after the client has moved the partition, and the broker chose that error. A substitute or a draining broker now forwards sequence 0, so it redirects a new producer only once the partition has the state that refuses an overtaking batch. If the append fails, it redirects as before.

- **Test:** `ProducerRedirectionTest.redirectsIdempotentLibrdkafkaOnlyAfterItsFirstBatchIsStored`. The original script passes. With a stall after every such refusal, whatever its sequence (21 stalls), all 17,010 records were stored once and in order.
- **A paused gateway** did not show the race, with 40 stalls each in librdkafka 2.0.2 and 2.13.2. The thread fails its requests before it releases the partition.
- **Cost:** such a producer moves one batch later.

## What remains

The script now recreates the topic first, so the first batch has sequence 1. In one run 8 of 10 producers stopped, and no delivered record was missing. By reading, the same holds after an eviction, and if an impaired gateway or one without a quorum fails sequence 0.

The requests equal those of a producer without a stall, which must resume. By `rdkafka_request.c`, OUT_OF_ORDER_SEQUENCE_NUMBER stops that producer, UNKNOWN_PRODUCER_ID stops it if the batch was ever retried, and other permanent errors fail its records. Storing batch 1 and answering DUPLICATE_SEQUENCE_NUMBER avoids the implicit acknowledgement only until the next success.

## An attempt that failed

A former gateway forwarded every idempotent batch until it had stored one of that connection in the partition. The script passed once. But the forwarded batch needs its own retriable error before it resumes, and that error opens the same race once another partition's redirection has caused a refresh. With the partitions started 20 ms apart, 1 of 10 producers stopped with a fatal error (one run). It was not kept.

## No broker can decide it

Let the partition hold neither state nor records of the producer, after an eviction and retention, and let the old gateway crash after its response to batch N.

1. N was stored and acknowledged before the eviction. The new gateway gets N + 1, as often as it answers with a retriable error.
2. N was refused after the eviction, and the thread that holds it stalls. The new gateway gets the same requests.

The running brokers and all disks hold the same facts about that producer. In the first history only success keeps the producer and its records. In the second, success reports N as delivered. More rounds only need a longer stall. So the choice is between this race and failing the records of every expired producer that has had to retry.

## Rejected by reasoning, not built

Each lets a batch resume only if its producer's state can have been lost. That would also cover the impaired gateway, but neither an eviction nor a recreated topic. Each wrong "cannot have been lost", as after a restore or a single-copy recovery, stalls a producer until its messages time out.

| Evidence | Objection |
| --- | --- |
| The partition has never evicted, and no topic was deleted | False for most partitions after a day |
| A 16-bit check of the issue time and the deletion count in the producer id | Equal ids lose records. With 47 random bits, 40 new producers per second meet one of a full table's 131,072 about once a year. |
| Brokers share the ids that they issue | Sound, but needs a message per id, a lookup at restarted brokers, an eviction mark in snapshots and a rule for each recovery |

## A success that implies nothing

The proof above is right that no broker can tell the two histories apart. It wrongly assumes that every success reports N as delivered. In `rdkafka_request.c` (2.0.2 and the development version of 2.17), only the handler of error code 0 calls `rd_kafka_dr_implicit_ack`. DUPLICATE_SEQUENCE_NUMBER reports that batch alone as delivered, with the response's offset. The earlier objection, "only until the next success", is met by never sending a plain success in that epoch.

**Invariant:** librdkafka gets error code 0 only if every earlier sequence of the epoch was stored in this partition.

The replicated state already has an epoch's first stored sequence. From the partition's level 2, the result of every batch in an epoch that started above 0 has a flag, so every gateway answers alike: also a substitute, after a restart, and for a retry or a late outcome. An overtaken batch then gets a sequence error, which is fatal and true.

| Option | Verdict |
| --- | --- |
| Never resume, and answer UNKNOWN_PRODUCER_ID | By reading: fatal after any earlier refusal, so for most producers of a recreated topic |
| Never resume, and force a new epoch with OUT_OF_ORDER_SEQUENCE_NUMBER for a successor | By reading: a single batch has no successor, and a new epoch duplicates the unanswered batches of other partitions |
| Store a resumed epoch under another producer id | Needs no flag, but rewrites every batch. Not built. |
| Resume at the former gateway before redirecting | Would spare this script's producers the fatal error, but not those of a crashed gateway. Not built. |
| The flag | Chosen. One more hash lookup per applied batch. |

The script used to show the false report only by chance. It now releases the stalled thread just before the client handles the successor's result, and checks each reported offset. Its former check for fatal errors, with its former stall, is `librdkafka-overtaken-batch-stops-producer`. One run each, with ten producers of librdkafka 2.0.2:

| Server | False reports | Producers that the other script stops |
| --- | --- | --- |
| 0.2.1 | 7 of 17,000 | 7 |
| With the flag | 0 of 12,131; five producers stopped | 5 |
| Apache Kafka 4.4 | 39 of 17,000 | 9 |

Without a stall, all ten resume, and every reported offset is right. `ResumedEpochTest` and two tests of `SequenceErrorTest` fail without the fix.

An unknown library gets that code too, because it may be librdkafka under another name. aiokafka's source takes it for a success. kafka-python 2.2 and 2.3 do not handle it, but they send their name. An epoch that has resumed before level 2 is covered only from then on.
