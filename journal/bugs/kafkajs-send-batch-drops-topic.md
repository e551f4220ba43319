# A KafkaJS sendBatch succeeds without one topic's records

Script: `kafkajs-send-batch-drops-topic`. Predicted by reading [the earlier fix](kafkajs-batch-lost-at-restart.md). It is [the client's own defect](#apache-kafka-shows-it-too).

- **Showed as:** with the gateway paused and its handshake prolonged by a socket factory, an acknowledged `sendBatch` to two topics stored nothing in the first. Without an overlapping send it stored both. No run without that delay was made.
- **Cause:** `producer/sendMessages.js` connects to one topic's leader before it looks up the next topic's. An overlapping send refreshed the metadata in between, so the topics went to two brokers. The first failed, and the retry skipped the second broker, which had answered. That code does not depend on idempotence.
- **Failed attempt:** one gateway for all partitions is in place, and each Metadata response named one. The client combines two responses.
- **Why no answer is right:** the new gateway gets a complete request for the second topic, equal to that of a `send` to it alone, and no broker gets the first topic's records. For the same reason `BatchVerifier` has nothing to compare.
- **Rejected, by reasoning:** a new `rack` in each Metadata response makes the client replace its broker object, so that the retry skips nothing. It would then resend the acknowledged topics, and reconnect after each refresh.

## Apache Kafka shows it too

With `--kafka`, the same script lost the first topic's record on Kafka 4.4. It only waits longer for the change of leader. There the retry needs no overlapping send at all, because every send to several partitions spans brokers: in one planned restart (`kafkajs-batch-lost-at-restart`), Kafka lost 7 of 35,460 acknowledged records, and Stretchlog none of 27,500 (one run each).

Three more answers were rejected by reading KafkaJS 2.2:

| Option | Objection |
| --- | --- |
| One fixed broker id, whose address follows the gateway | Both connections then get both topics, so the batch is stored twice if the old gateway lives. `refreshMetadata` also gives the seed broker the last id that it sees at that address, and a request for the other id is then empty and succeeds. |
| One broker id per topic and gateway | A topic that was acknowledged is resent after a move. The seed broker merges the ids too. |
| A permanent error for a client's first requests at a new gateway | It fails correct sends at every gateway change, and a longer handshake still outlasts it. |

A router would avoid the case while the router lives.
