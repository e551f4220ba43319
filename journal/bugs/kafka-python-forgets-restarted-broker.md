# After a planned restart, kafka-python knew only one broker

Found by an independent model tester. When that broker then exited, a producer and a consumer made no progress for 75 s.

**Cause.** The clients refreshed during the restart, and got only the other broker. That one exempted every request without tagged fields from redirection, [for KafkaJS](kafkajs-batch-lost-at-restart.md), so nothing made them refresh again for five minutes. They never return to their bootstrap list.

**Fix.** A connection whose last Metadata request had another version than 6 has got no single gateway, and is redirected as by Apache Kafka. A client that knows one broker has sent its refresh there.

| Rejected option | Reason |
| --- | --- |
| Keep listing an absent broker | kafka-python sends Metadata to an idle broker first, which may be silent, and its admin client asks every listed one. |
| Refuse one request of every exempt connection | It needs state for each change of the gateways, and disturbs KafkaJS for nothing. |

**Test.** `SingleGatewayTest.connectionThatUsesAnotherMetadataVersionIsRedirected`.

**Cost.** With its default `retries=0`, kafka-python now also gets errors when a restarted broker takes its partitions back, as at Kafka's preferred election. sarama, which refreshes on a connection of its own, still stays at a substitute, but returns to its bootstrap list.
