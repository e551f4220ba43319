# Resent commits of KafkaJS lower offsets

Id: `kafkajs-resend-lowers-offset`. An independent model tester of the fixes found it. It is a client defect, [more frequent on Apache Kafka](../holding-writes.md#conclusions). After a broker's kill, calls of `commitOffsets` that were not awaited lowered offsets, for example from 177 to 172. Automatic commits showed no decrease.

**Cause.** KafkaJS repeats a failed commit behind newer ones. That request has the bytes of the commit that its `seek` sends.

**Failed attempt.** The refusal for [@platformatic/kafka](platformatic-resend-lowers-offset.md) was extended to KafkaJS, without a time limit. A `seek` after a broker's restart then crashed the consumer, which did not restart.

**Why no other error helps** (read in its source). `seekOffsets` removes a seek from its queue before it commits it. An error that is not retriable crashes the consumer. After one that is, or one that makes it join again, it continues at the old offset, and the application is not told that its seek was dropped. Success without storing the offset drops the seek too, because the position is then fetched from the coordinator. Each is worse than records that are delivered again.
