# NOT_COORDINATOR for OffsetFetch stopped a librdkafka consumer

Script: `librdkafka-offset-fetch-stalls`. An independent model tester of clients found it.

After a planned restart or a short cut, consumers kept their assignment and never read.

**Cause.** `rd_kafka_handle_OffsetFetch` does not retry after that error. It retries without a limit after `COORDINATOR_LOAD_IN_PROGRESS` or a disconnection.

**Fix.** A gateway that would redirect librdkafka forwards the read, which is correct through any broker. A failed read gets `COORDINATOR_LOAD_IN_PROGRESS`, and the connection is closed if another gateway is better.

**Alternatives and limits.** The new error alone would keep a consumer without heartbeats at a draining or cut-off gateway.

**Test.** `LibrdkafkaOffsetFetchTest`. The script exits with 0 ("0 of 1265 librdkafka 2.0.2 consumers had read nothing 60 s after the cluster was in sync again"). With `--isolate` it exits with 0 ("0 of 13 librdkafka 2.0.2 consumers had read nothing 60 s after the cluster was in sync again"). With `--control` it exits with 0.

**Cost.** None.
