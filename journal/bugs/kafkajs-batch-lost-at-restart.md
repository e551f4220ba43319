# A KafkaJS send to several partitions succeeded with records missing

Found by an independent model tester of clients.

## How it showed

After one planned restart, an awaited `send` of 20 records resolved with 6 or 14 of them never stored, with and without idempotence, also on 0.2.0. A SIGKILL did the same in 1 of 2 runs.

## Cause

KafkaJS 2.2 (`producer/sendMessages.js`) retries only at brokers that have not answered in that `send`. The records of partitions that have moved to a broker that has answered are dropped.

## Fix

A `send` that uses one broker has either no answer or all of them. So Metadata names one gateway for all partitions, chosen by rendezvous hashing of the client's address and client id (`SingleGatewayClients`).

KafkaJS sends no software name, and ApiVersions only to its seed broker. It is recognized by Metadata version 6, its highest. Its Fetch requests have their own connection, and other libraries may use that version too. So a broker serves any partition to every request without tagged fields from a library other than Java and librdkafka, unless it drains or is impaired.

## Rejected

- Storing the batch before answering NOT_LEADER_OR_FOLLOWER. In one run both producers still lost 6 records, and the one without idempotence had 18 duplicates.
- Serving only the clients whose hash names this broker. Behind a proxy, two brokers can see different addresses, and would redirect to each other.
- Naming the answering broker. Clients would stay on the first bootstrap address.

## Tests and cost

`SingleGatewayTest` fails without the fix. With the tester's load and both brokers of the region restarted in turn, 0 of 25,620 acknowledged records were missing; with both killed in turn, 0 of 21,380 (one run each).

- Consumers send the same Metadata request, so their reads, like the writes, take another hop for most partitions. That was not measured.
- Clients with one address and client id share a broker.
- A silent gateway delays all partitions of its KafkaJS clients, and eviction still judges a member by its partitions' replicas.
- Other old libraries stay on a substitute until their next metadata refresh.

One `sendBatch` to several topics [can still span two brokers](kafkajs-send-batch-drops-topic.md).

The script `kafkajs-batch-lost-at-restart` was deleted with the fix, and restored after a model review as one that must pass (mode `fixed`).
