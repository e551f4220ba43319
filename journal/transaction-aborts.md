# Sequences after an abort

## Problem

The invariant: a committed transaction has exactly the records that its producer was told were sent in it, once. Version 1 of the
protocol keeps the epoch across an abort, so a batch does not say which transaction it belongs to. Transactions were enabled once the
simulator and seven applications had passed, and within the hour a model tester lost committed records. They were refused again. The simulated clients had not pipelined, and the design had excepted "a client that reuses sequences without an
epoch bump" without noticing that librdkafka is one.

| Script in `system-tests/exactly-once` | Before | Apache Kafka 4.4 (`--kafka`), one run each | Now |
| --- | --- | --- | --- |
| `reused-sequence-tears-transaction.py` | Loss: the reused sequence was refused, its successor accepted, and librdkafka took that for the success of both | The producer fails with a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER` | Commits |
| `delayed-batch-joins-next-transaction.py` | Loss: only the first batch after an abort needed a stamp | Loses `committed-2` and commits `ABORTED-2` | Commits |
| `kafkajs-fails-after-abort.py` | Duplicates: the stamp's refusal covered a part of a request | 5 duplicated and 8 lost records without any fault | Commits |

## What the clients do

Read in librdkafka `a0b50d36e`, KafkaJS's installed source and Kafka's `TransactionManager`.

| Client | Sequences of unacknowledged batches after an abort | A success acknowledges | After a retriable error |
| --- | --- | --- | --- |
| Java 4 | New epoch | That batch | The oldest batch again |
| Java, version 1 | Requests a new epoch after a failed batch | That batch | The oldest batch again |
| librdkafka | Reused: the purge advances `epoch_base_msgid` | All earlier batches, unless it is `DUPLICATE_SEQUENCE_NUMBER` | Drains, and starts at its oldest |
| KafkaJS | Reused, for every partition of the failed request | That request | Runs the partitioner again |

## Decision

1. **An abort ends the epoch wherever the client can follow.** Since 2.0, librdkafka answers `INVALID_PRODUCER_ID_MAPPING` for an abort
   with InitProducerId, and then reports success. So its abort bumps the epoch, as in version 2. It costs a round trip per abort, and
   saves the backoffs of the stamps.
2. **In an epoch with an abort, every batch needs a stamp** above that abort's number. A connection gets its stamp when it retries a
   refused batch, which an abandoned connection never does. So no delayed batch is stored, whatever its sequence.
3. **In such an epoch no success is cumulative**: a client that may be librdkafka gets `DUPLICATE_SEQUENCE_NUMBER`, as in a resumed
   epoch. A reused sequence then fails the producer, as with Kafka. Its delivery reports have no offset.
4. **KafkaJS is stamped without a refusal.** It has one batch in flight, and reuses its sequence. So a delayed batch has the sequence
   of the next real one, and the comparison of their records fails that send.

Safety does not depend on rule 1: a librdkafka that the broker does not recognize (`--renamed`) has rules 2 and 3.

## Rejected, by argument only

| Option | Why not |
| --- | --- |
| Restart the sequences after an abort at the first retried batch | The broker can only guess that it is the client's oldest. With a cumulative success, a wrong guess is a loss. |
| Fence the epoch when a reused sequence arrives | The reused batch may be lost on another connection while its successor is accepted |
| Accept a transaction's batches from one connection only | Every failover would abort the open transactions of producers that have ever aborted |
| Refuse a whole KafkaJS request | One send has a request per broker, and is repartitioned if any of them fails |
| End the epoch for every client | The error is fatal in Java 4, and KafkaJS never requests another epoch |

## What no broker can decide

KafkaJS can abort while a send is still in flight on a live connection, and can commit after a failed send. Its requests are then the
same as those of a correct run with other records. Its repartitioning after a retriable error is the same defect as without
transactions. The manual states these limits.

## Evidence

`model/sequences.pml` has a client that sends its batches in any order. With three transactions and two abandoned connections it has
no violation in 6,673,077 states (rules 2 and 3), 15,084 (rule 1) and 27,470 (rule 4). Removing rule 2, rule 3 or the comparison
gives a counterexample.

The simulator's clients now follow five libraries, and their connections fail with batches that are stored or delayed. Of 40 seeds,
the planted bug `cumulative-success-after-abort` fails 4, and `stamp-for-first-batch-only` 1. The latter failed none until the next
transaction returned to the abandoned batches' topic. The simulated KafkaJS does not repartition.

With transactions enabled and the default loops, `system-tests/exactly-once/run` gave exact output for all seven applications.
