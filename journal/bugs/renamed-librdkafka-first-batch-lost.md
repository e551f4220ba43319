# librdkafka under another name lost its first batch

Id: `renamed-librdkafka-first-batch-lost`. Predicted by a model code review.

- **Showed as:** the script of [`librdkafka-first-batch-lost`](librdkafka-first-batch-lost.md) with `client.software.name=billing-service`. With 2.13.2, 19 of 300 producers lost 99 delivered records. With 2.0.2 none did, because a substitute does not redirect its request versions.
- **Cause:** only the names `librdkafka` and `confluent-kafka-*` got the rule that a batch resumes only if it starts two rounds.
- **Who renames it:** by their sources, Karafka, ClickHouse, php-rdkafka-ffi and several smaller bindings. The confluent-kafka bindings for Go, .NET and JavaScript were recognized. The sources of rust-rdkafka and node-rdkafka, and kcat's binary, do not mention the setting. rdkafka-ruby and php-rdkafka were not read.
- **Fix:** that rule is the default. Exempt are Java, four names of other libraries, and nameless connections that do not use version 0 of ApiVersions, as librdkafka does before 1.4 (read, not run). The successor ids for KafkaJS no longer apply to such a client. A version that contains `rdkafka-N.N`, as Karafka's does, identifies librdkafka for all purposes.
- **Tests:** `SequenceErrorTest.unknownClientResumesOnlyAtItsOldestBatch`, `ClientSoftwareTest`. The script stores all 652,500 records of three rounds.
- **Cost:** an unknown library whose state has expired, or that skips a sequence, needs one or two more retries.
- **Not done:** treating every unknown name as librdkafka in all respects. Immediate redirections stall some libraries, and the failover steps depend on a version that such a client does not send.
