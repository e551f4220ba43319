# A renamed librdkafka consumer never read after an isolation

Script: `renamed-librdkafka-never-reads`. Found by an independent model tester of the fix for renamed producers.

- **Showed as:** 10 of 10 consumers that called `assign()` during their region's isolation read nothing after it.
- **Cause:** the [fix for librdkafka's OffsetFetch](librdkafka-offset-fetch-stalls.md) required its usual name, so they got `NOT_COORDINATOR`, which they never retry.
- **Fix:** the same condition as [for commits](renamed-librdkafka-lowers-offset.md).
- **Test:** the `scan-service` case of `LibrdkafkaOffsetFetchTest.drainingGatewayForwardsTheRead`.
