# A planned restart reordered a default librdkafka producer

Narrowed; the rest is [the client's own defect](#apache-kafka-shows-it-too). Script: `librdkafka-reordered-at-restart`. Found by an independent model tester of histories.

## How it showed

1 to 17 of about 29,000 messages were reordered when a substitute returned its partitions.

## Cause

By reading: a refusal waited for the commits of the connection's other partitions. If the client moved the partition meanwhile, it sent newer records to the new gateway first. `RefusalFenceTest.noCommitDelaysTheRefusalsOfARedirectedPartition` shows that delay deterministically.

## Fix

A substitute refuses all partitions of the connection until the redirected ones have stayed away for 200 ms. Refusals then take one round trip, and the client spends the rest in its backoff. Two runs reordered no message, which a race can do by chance.

A partition that returned to a connection within 60 s of its redirection used to close it. On an overloaded machine that ended kcat in `GatewayChangeTest`, because it was its only connection. The close now applies for 2 s after the last refusal.

## What remains

The client can move a partition within that round trip, and does not wait for its requests. They carry no sequence, and its correlation ids are per connection. Two fixes were considered and not built:

- A disconnection keeps the order, but ends kcat in a region of two brokers.
- Storing instead of refusing, with a barrier at the new gateway, must still guess how long a request can stay in the client's socket.

## No broker can decide it

The client applies new metadata and sends batch Y to the new gateway.

1. It had sent batch X to the substitute, and the network delays X.
2. It had nothing in flight.

Until X arrives, all brokers have received the same bytes. The second history needs Y to be stored within a bounded time, so the first stores it too. X can then only be stored behind Y, directly or by its retry, or fail. A disconnection does not help if the network delays it too. Only a gateway that never changes while its clients live avoids the case.

## Cost

Each step of a handover holds up the connection's other partitions. By the client's default timers that is about 0.5 s.

## Apache Kafka shows it too

`rdkafka_broker.c` waits for a moved partition's requests only with idempotence. The script now has six producers instead of one. It restarts both brokers, and on Kafka elects the preferred leaders after each. One run each on an overloaded machine, which widens the race; Kafka's clients connected without the delaying proxy.

| Server | Reordered |
| --- | --- |
| Apache Kafka 4.4 | 7,745 of 144,258 |
| Stretchlog | 16 of 144,960 |
