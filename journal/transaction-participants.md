# Transactions in a partition

## Problem

A transaction's batches go to partitions, and its decision to a coordinator in another Raft group. Requests and markers can be
delayed, repeated and reordered between the two. A replica can also have gaps, and compacts at another time than its peers, so
it cannot rebuild anything from its log. Kafka's answer costs a round trip to the coordinator before the first append, and
leaves the filtering of aborted batches to the client.

## Decision

**The index is replicated state** (`TransactionIndex`), with its own snapshot section. It is null until a partition's first
transactional command, so other batches pay a bit test and a null check. That cost was not measured.

**Five rules order writes and markers** (`ParticipantState`). Each has a planted bug.

| Rule | Without it |
| --- | --- |
| A batch of a higher epoch than the open transaction is refused, retriably | It joins the previous transaction |
| So is such a marker | The next abort ends a committed transaction |
| A marker whose number is not above the last has no effect | A duplicate ends the next transaction of a version 1 producer |
| After an abort that keeps the epoch, every batch needs a later transaction's number as a [stamp](transaction-aborts.md) | A delayed batch of the aborted transaction is committed by the next |
| An orphan's abort names its first offset | It ends a newer transaction |

A duplicate succeeds only inside the open transaction. Otherwise a client would be told that aborted records are stored.

**The gateway appends and registers in parallel**, and acknowledges after both (`ParticipantWriter`). If only the append
succeeds, the transaction is an orphan. The leader asks the coordinator about each transaction that two sweeps have seen, fences
an unlisted one's epoch, and then aborts it (`ParticipantHost`). A listed one is checked again only every minute, because Flink
keeps transactions open for a checkpoint interval.

**Brokers drop aborted batches**, and generate a marker where that would leave the consumer's position short. A read takes the
aborted ranges before it reads the log, since a range is removed once every member has compacted it away.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where are the sequences of transactional producers? | In the index, never archived. An idle producer is forgotten after a day, and resumes with a retried batch. | In the producer registry. Its proof of absence uses the same seven header bytes as the stamp, and an archive gains nothing where no duplicate outlives its transaction. |
| How does a marker reach a partition of feature level 1? | It raises the level itself | A preceding entry, which every sender would have to propose in order |
| Who may use a producer id? | A connection's first batch of that id waits for its registration or verification, one round trip | A separate query of the region's shard replica: one more call, which a lagging replica cannot answer for a new id |
| How do other threads read the aborted ranges? | A persistent sorted set from PCollections, which the group coordinator already ships | Append-only arrays, as in Kafka. They are smaller, but cannot merge a producer's consecutive aborts. |
| When does a producer expire? | By its last marker's time | By offset, as idempotent producers. A marker without an open transaction takes no offset, so an idle partition would stay full. |
| What ends an orphan? | A fence | Registering it on the producer's behalf. That would spare a version 2 producer the fence, but a partition does not know the version, and a version 1 orphan would join the next transaction. |

## What went wrong

- A congested link turns a forwarded read into a transfer after the replica has answered. That dropped the filter, and would
  have delivered aborted records. It was found by reading the code; the replica now answers again with a filter. No test
  congests that link.
- The first draft of the gateway never appended a batch that arrived inside the callback of a finished registration.

## Evidence

`simulator/run-seeds --transactions 1 416` passed at the first attempt. Its clients then sent one request at a time, and
missed [two losses](transaction-aborts.md).

The history checker's librdkafka jobs ran for 55 s against a local cluster, with a region cut and a broker kill: 199 commits, 28
fences, no violation. The one `check_promises.py --transactions` run had four shared cores. It had 7,405 elections and no commit,
and so shows nothing. A later one on four cores, with `--java-rate 10`, `-XX:TieredStopAtLevel=1` and the short schedule, had 105
transactions of 30 instances, 72 commits and no violation. So the first was most likely short of CPU; its logs were not kept.

## A bound for the broker

Each partition's limits allowed 98,304 entries, so a few hundred partitions could fill a heap. Entries cannot be evicted like
idempotent producers: an aborted range is needed until its records are deleted.

| Option | Verdict |
| --- | --- |
| The gateway refuses when its own broker is full | Does not protect a follower whose region has no producers |
| A lower constant per partition | Too low for one busy partition, and still no bound |
| A full broker proposes a limit to its largest indexes, and renews it at each sweep | Chosen. The leader removes a limit after 30 s without a renewal, so a lost broker leaves none behind. |

The budget is about 4% of the heap. It is soft: an index keeps the entries that it has, every index may have 64, and no limit refuses
a marker, which can add a producer. No metric shows the entries; a full broker logs a warning.

## Orphans within their timeout

The sweep fenced an orphan's producer after 5 to 10 s. A model tester isolated a region between the append and the registration of Java 4 producers, which then lost transactions with a timeout of ten minutes. The fence now carries the orphan's age, and the coordinator refuses it while the epoch continues and the timeout has not passed. So an orphan blocks consumers as long as any open transaction. The model never depended on when the check runs.

## Orphans of an earlier epoch

An orphan refused its producer's next epoch until two sweeps had seen it, up to 10 s. The first refused batch now starts the check.
