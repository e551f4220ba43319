# An idempotent sarama 1.22 producer fails every send after an outage

Script: `sarama-stuck-after-failed-send`. Found by an independent model tester of clients.

- **Showed as:** after an isolation of 30 s, all 80 sends from 15 s after the heal failed with OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Cause, from reading:** the client numbers a message once (`async_producer.go:386`), and keeps its id, epoch and counter when it gives that message up. Every later batch follows a gap.
- **Failed attempt:** the successor ids that [fix KafkaJS's stall](kafkajs-stuck-after-failed-send.md) need a reused sequence, and this client skips one.
- **Why a gap stays an error:** its requests equal those of a producer whose earlier batch is still being retried. Accepting them would reorder that producer.

## Why it gave up

Against Apache Kafka, the script passes. Here, the gateway held the first attempt for 9 s, and then [refused at once for 35 s](../holding-writes.md), which used up the three retries. That backoff protects a connection's available partitions, and an isolated region has none.

**Fix.** A broker that reaches no other region holds each retry too, unless further requests are queued on its connection: these would exceed their client's timeout. sarama's four attempts then cover 36 s. `HeldWritesTest` has both cases; its test of the backoff now has a reachable region.

**Cost.** In an isolation, a producer that awaits its responses learns of each failed send after its timeout, instead of only the first.

**What remains** is the client's defect. After a crash, all sends fail here (56) and against Apache Kafka (73): `sarama-stuck-after-crash`, one run each.

**A wrong result.** Kafka first seemed to accept the gap. A new broker answers InitProducerId with an error, which sarama ignores, so it had written without idempotence. The scripts now wait for that.
