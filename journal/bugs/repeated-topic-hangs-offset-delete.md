# OffsetDelete with a repeated topic hung a broker

Found while fixing [repeated-topic-hangs-broker](repeated-topic-hangs-broker.md), and shown by `system-tests/fuzzing/sweep arrays OffsetDelete`.

**Symptom.** A request with 700 entries for one missing topic, each with 16 equal partitions, kept the core loop busy for over 200 s. It needs `Delete` on any group.

**Cause.** The guard judged each entry's partitions by themselves, but Kafka's response builder merges a topic's entries into one table.

**Fix.** For this API the guard merges them too.

**Tests.** `RequestCostTest#partitionsOfARepeatedTopicCountAsOneTable`.

**Cost.** None.
