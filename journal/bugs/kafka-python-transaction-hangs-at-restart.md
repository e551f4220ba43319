# A transaction of kafka-python 2.3 hangs at a restart

Found when the compatibility suite gained kafka-python 2.3, aiokafka 0.10 and confluent-kafka 2.14, and nine libraries began to commit and abort through restarts and a pause. The other eight passed at first; see also [@platformatic/kafka](platformatic-transaction-fails-at-restart.md).

**Cause.** If the connection to its known coordinator is refused, `Sender._maybe_send_transactional_request` catches the exception, and queues the request again only if it had no target. It has one, so the request is dropped. A producer that is idle during the drain cannot be told of its new coordinator.

**Against Apache Kafka**, 8 of 8 producers hang (`kafka-python-transaction-hangs-at-restart`, one run). So `GatewayChangeTest` starts this library after its restarts.
