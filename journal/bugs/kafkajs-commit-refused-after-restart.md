# A planned restart failed KafkaJS's commit

Found by an independent model tester.

- **Symptom:** after its coordinator's gateway was restarted, `commit()` threw `CONCURRENT_TRANSACTIONS`, and the transaction stayed open.
- **Cause:** an EndTxn of protocol 1 on a new connection was refused once, because it may be a delayed one. KafkaJS never retries it.
- **Fix:** for the same reason it has no delayed copy. The gateway repeats the command itself, with the current transaction's number.
- **Test:** `TransactionsTest.kafkaJsCommitsOnANewConnectionWithoutARetry`.
- **Cost:** one more round trip on such a connection. kafka-python and old sarama send the same bytes as KafkaJS, and do resend. Their
  default client ids keep the refusal. With another id, their delayed copy is now stopped only if its connection's close arrives within the first command's round trip, as it does unless that
  segment is lost again. Apache Kafka does not stop it at all.
