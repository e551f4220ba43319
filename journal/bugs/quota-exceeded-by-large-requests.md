# Large requests exceeded a byte rate quota

Script: `quota-exceeded-by-large-requests`. Found by an independent model tester of guards and input.

**Cause.** A connection is paused for at most 10 s, so that its requests do not time out. It then gets another request, however large.

**Fix.** While a consumer's excess is above 10 s of its quota, its responses have offsets and a throttle time, but no records. Under a quota of 100,000 bytes/s, the script read 1,016,666 before and 133,333 after, in one run each.

**Test.** `QuotaTest#aConsumerGetsNoRecordsWhileItsExcessOutlastsAPause` fails without the fix.

**Cost.** After one large response, a consumer gets nothing until its quota covers it.

**Producers** still wrote 860,233 bytes/s. Two fixes were first rejected by reasoning, because each turns an excess into a wrong answer without idempotence: a longer pause makes requests time out and be resent, and a refusal lets a later batch overtake.

**Fix for producers.** The throttle time may last as long as the request takes at an equal share of the quota, up to 5 minutes, so light producers keep their 10 s. librdkafka ignores that time, so the broker pauses it for all of it, and [other libraries for 10 s](quota-pause-reorders-java-producer.md). If a request of librdkafka would wait over 55 s, the broker discards the connection's input, and closes it when the pause ends. The client resends on a new connection, in order. Nothing that it has given up is stored, and its pipeline does not fill the request buffer.

**Tests.** `QuotaTest.aLargeRequestPausesItsProducerForItsTimeAtAnEqualShare` and `requestsThatWouldTimeOutInAPauseAreNeitherKeptNorStored`.

**Script.** The producers wrote 71,366 bytes/s.

**Cost.** librdkafka far above its quota sees request timeouts, as with Apache Kafka, and gets one request per reconnection. Another library that ignores the throttle time still gets one per 10 s. A raised quota does not end a pause.
