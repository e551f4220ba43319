# A planned restart lost KafkaJS's messages with acks=0

Id: `kafkajs-acks0-lost-at-restart`. Found by an independent model tester of clients.

- **Showed as:** 1 to 3 lost messages per producer and restart of its gateway, 12 of 67,718.
- **Cause:** after a half-close KafkaJS reconnects to the same broker, and refreshes its metadata only if that fails. So it was still writing at the stop, which reset the connection with batches in transit.
- **Fix:** a stopping broker closes its listening socket, then half-closes the connections with `acks=0`, and stores their batches until the client closes. A client that never reads gets [its reset](../draining-clients.md) after 2 s. While it only drains, the broker does not half-close a producer whose requests have no tagged fields: KafkaJS would reconnect after each batch, and closing the listening socket resets a connection that has not been accepted (by reasoning).
- **Tests:** `ProducerRedirectionTest.stoppingBrokerStoresBatchesWithoutAcksUntilTheClientDisconnects` and `drainingBrokerKeepsTheConnectionOfALegacyProducerWithoutAcks` fail without the fix.
- **Cost:** a stop takes up to 2 s longer while such a producer keeps its connection. Old libraries with `acks=0` stay on a draining broker until it stops or they refresh their metadata. A client that writes for 2 s without noticing the half-close can still lose its batches in transit.
