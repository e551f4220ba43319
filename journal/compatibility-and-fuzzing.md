# Compatibility and fuzzing

## Problem

Clients other than Java 4.4 had only been tried without faults, nothing compared responses with Apache Kafka's, and the parsers had only seen bit flips.

## Decisions

- **One driver protocol for all libraries.** Each library has a small program that turns input lines into records and records into output lines, so one scenario checks all nine variants at once on one cluster. In the first run, on a busy machine, the surviving member had every partition 4.1 to 6.3 s after the cut, and no client needed a product change.
- **The table of differences is the differential test's expectation.** The page cannot go stale, and a new difference fails the build until someone fixes or explains it.
- **Replication factors 1 and 2 are accepted.** They were refused under the rule that a setting is honoured or refused. But a factor is a minimum of durability, and refusing it broke every script and framework that hard-codes 1. A factor above 3 is still refused.
- **The transaction error depends on the FindCoordinator version.** With TRANSACTIONAL_ID_AUTHORIZATION_FAILED the Java client discards our message and reports an authorization problem, which sends the user to the ACLs. It prints the message for an error that it does not know, but librdkafka stops only at the authorization error. Java uses version 4 or later and the tested librdkafka does not.
- **Fuzz targets are plain static methods.** Jazzer needs no annotations, so the build does not depend on it, and the same methods run on seeded mutations in every build.

Debian's librdkafka 2.0 predates leader epochs, topic ids and the consumer protocol, so librdkafka 2.13 was added from conda-forge, and @platformatic/kafka as one more independent implementation. Neither needed a change in the server. The latter's driver first crashed after its region returned: the automatic commit of the evicted member got UNKNOWN_MEMBER_ID, which that library passes to the application.

## What the differential test found

Seven differences were fixed: ListOffsets answered undefined queries and duplicate partitions, DescribeConfigs had wrong types, and four responses had another error code or lacked a field. The first run showed about 35 more that were the test's fault: its records had timestamps in 1970, and our retention deleted them between two requests. Kafka 4.4 never answers a Produce whose records are null, so that request is not in the script.

One difference was first only documented: a timestamp in the far future was accepted, as in Kafka 3. One producer that sends microseconds would so have stopped its partition's retention for good. `message.timestamp.after.max.ms` now refuses it. Kafka 4's default of an hour would turn a broker clock that is off by a time zone into failed sends, so the default is a day. The same leak had a second form: a partition whose batches have no timestamp never expired. Kafka uses the file's modification time, which a backfilled or moved replica does not keep, so the gateway now gives such a batch its own time.

## What fuzzing found

| Finding | Found by | Fix |
| --- | --- | --- |
| A forwarded command that cannot be parsed was committed, and then stopped the replicas that applied it | The seeded mutations, in about a second | Commands, configurations and snapshots are checked on receipt |
| A sector copied to another position in the same WAL frame passed its checksum, and recovery returned a wrong payload or refused to start | Jazzer, within 45 s; 300 seeded mutations had missed it | The checksum includes the sector's index |

After the fixes, Jazzer found nothing in 40,000 Kafka inputs, 5.4 million peer frame inputs, 11,000 peer messages, 85,000 WAL inputs and 22,000 segment inputs. These runs took 45 to 100 s each and are shallow. The first WAL property was wrong: it demanded that a truncated WAL be detected locally, but a lost end looks like a torn write, and only peers can tell.

## Retry order without idempotence

After a failed batch, its pipelined successors must not be appended before its retry. They were failed for 20 ms after the response, which a slow client or a paused connection outlasts.

| Option | Verdict |
| --- | --- |
| Close the connection | Strict, but one leaderless partition would keep interrupting all others |
| Fail until the retry arrives | A client with `retries=0` never sends one, and KafkaJS gives its retries new timestamps |
| Fail until the retry arrives, for at most 200 ms, extended while requests are unread | Chosen. It is still not strict for a client that is paused for longer. |
