# An idempotent sarama 1.22 producer fails every send after an outage

Script: `sarama-stuck-after-failed-send`. Found by an independent model tester of clients. **Open.**

- **Showed as:** after an isolation of 30 s, all 80 sends from 15 s after the heal failed with OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Cause, from reading:** the client numbers a message once (`async_producer.go:386`), and keeps its id, epoch and counter when it gives that message up. Every later batch follows a gap.
- **Failed attempt:** the successor ids that [fix KafkaJS's stall](kafkajs-stuck-after-failed-send.md) need a reused sequence, and this client skips one.
- **Why a gap stays an error:** its requests equal those of a producer whose earlier batch is still being retried. Accepting them would reorder that producer.
