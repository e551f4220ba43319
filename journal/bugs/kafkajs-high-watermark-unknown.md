# KafkaJS got no high watermark with forwarded records

Script: `kafkajs-high-watermark-unknown`. Found by an independent model tester of [the single gateway](kafkajs-batch-lost-at-restart.md), which made it permanent.

- **Showed as:** without any fault, `batch.highWatermark` was -1 and `offsetLag()` negative for each partition that the gateway forwards. No record was skipped.
- **Cause:** an end that equals the consumer's position is reported only if it was read during the request. Local records answered first, so forwarded reads ended between requests. Other clients get the end with the next empty response, which KafkaJS ignores.
- **Rejected:** trusting a recent end, which would signal false ends of partitions again.
- **Fix:** for such a client, a request reads forwarded records with an outdated end again, and its response waits for the reads of existing records.
- **Tests:** `FetchTest.kafkaJsGetsForwardedRecordsWithTheirHighWatermark` and `kafkaJsGetsTheCurrentEndWithRecordsThatArrivedBetweenItsRequests`.
- **Cost:** some forwarded records are read twice, and a slow replica delays that consumer's other partitions by up to 500 ms per response. Beyond that, the value is still -1, which means unknown.
