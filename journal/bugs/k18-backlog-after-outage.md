# After an outage, librdkafka leaves some partitions' backlog unsent

The same bug as the script `k18-latency-starves-partitions`. From the first episode of [the history checker's supervised run](../promise-check-results.md). **Open.**

**Symptom.** After its machine's power loss and overlapping faults in both other regions, a librdkafka producer of region c waited 18 s for a few partitions. Region b's waits ended in the same seconds, but counted as k18, because b lacked a broker.

**Replay.** With the same faults and debug logs, c's producer without idempotence had caught up 6 s after writes resumed, and the idempotent one after 20 s. The latter had five requests in flight throughout, which took 150 to 800 ms each on four saturated cores. It sent new records of some partitions while others had a backlog of a minute.

**Cause.** In librdkafka 2.0.2 an idempotent producer has five requests in flight per broker, each for one partition, and prepares only one more. `rd_kafka_broker_produce_toppars` advances its first partition at each wakeup, whether or not a slot is free. A slot thus goes to an arbitrary partition, not to the oldest record.

**Wrong guesses.** The connection timeout, the reconnect backoff and `client_cidrs`. It also happens without any of them: with one broker per region, 90 partitions, 100 messages/s and round trips of 150 ms, three producers of each kind had these longest waits after an isolation of 20 s. A fair rotation would need about 3 s.

| Setting | Longest wait |
| --- | --- |
| Idempotent | 18.8 to 28.0 s |
| `linger.ms=900` | 13.9 to 15.9 s |
| `linger.ms=3000` | 8.4 to 9.1 s |
| Without idempotence | 1.5 to 1.6 s |
| A higher `queue.buffering.backpressure.threshold` | librdkafka refuses it with idempotence |

**Why no broker can fix it.** The broker does not learn which partitions have a backlog, and must not answer a request before it is replicated.

**The checker** samples the producer's statistics twice a second. It deducts from a wait the samples in which the partition had nothing sent or in flight, while its connection was full and received responses. In a second replay, with the older attributions turned off, that explained a returning region's wait of 16.1 s. It did not explain one of 22.5 s, which by the client's log was the 60 s timeout of `k15-silent-broker-stalls-client`.

**A bug of the harness.** The first replay's history could not be parsed: librdkafka had acknowledged a record because a later batch succeeded, and its offset was written as `None`. It is now -1, for which the checker already had a rule.
