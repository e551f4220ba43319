# A paused broker's clients duplicate records, which Apache Kafka's do not

Script: `paused-broker-duplicates-records`. **Open.** It was written to decide whether a router in front of the brokers is still needed.

Six default librdkafka 2.0.2 producers write 600 records/s, and each broker of their region pauses once for 3 s. Stretchlog stored 30 of 13,860 records twice, and Apache Kafka 4.4 none of 16,200 (one run each, on an overloaded machine). Kafka reordered 12 records, which was not traced, and Stretchlog none. With only one broker's pause, neither duplicated any.

**Cause, by reading.** The other broker [moves the clients](silent-brokers.md) after about a second. They resend the batches that the paused broker had forwarded and not answered. Kafka keeps a silent leader for 9 s, and its clients wait for their request timeout, so a short pause costs only time. A broker that is degraded but responds loses its clients in the same way: [in another trace](librdkafka-duplicates-during-drain.md), one with a slow disk caused 82 duplicates.

None of these options was built:

| Option | Cost |
| --- | --- |
| Do not move producers without idempotence, and execute their queued requests after the pause | They wait 30 to 60 s for a broker that has lost power, against a target of 3 s. That is librdkafka's default mode. A Metadata request does not show whether its client is idempotent. |
| Deduplicate by content | It can drop an acknowledged record that equals an earlier one. |
| A router that keeps the client's connection, and replays its requests with an index for deduplication | A hop for every request. A router's own pause is the same choice again. |

So short waits and no duplicates together need a router or idempotence. The guarantees except a gateway's failure for producers without idempotence.
