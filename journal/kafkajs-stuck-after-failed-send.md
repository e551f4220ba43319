# An idempotent KafkaJS producer failed every send after an outage

Script: `kafkajs-stuck-after-failed-send`. Found by an independent model tester of clients. **Open.**

- **Showed as:** after an isolation of 45 s, 2 of 6 producers failed every later send with OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Cause:** the client reuses the sequence of a failed send that was stored. `BatchVerifier` refuses each new batch with that sequence, so the client never advances.
- **Why that check stays:** on 0.2.0 all six recover, but three lose an acknowledged record.
- **Unfinished attempt:** appending such a batch without its producer id. `kafkajs-acknowledged-not-stored` still passed once, but this script was not run on that build, and the change was undone.
