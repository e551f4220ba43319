# A planned restart failed KafkaJS's commit

Found by an independent model tester.

- **Symptom:** after its coordinator's gateway was restarted, `commit()` threw `CONCURRENT_TRANSACTIONS`, and the transaction stayed open.
- **Cause:** an EndTxn of protocol 1 on a new connection was refused once, because it may be a delayed one. KafkaJS never retries it.
- **Fix:** for the same reason it has no delayed copy. The gateway repeats the command itself, with the current transaction's number.
- **Test:** `TransactionsTest.kafkaJsCommitsOnANewConnectionWithoutARetry`.
- **Cost:** one more round trip on such a connection. kafka-python and old sarama send the same bytes as KafkaJS, and do resend. Their
  default client ids keep the refusal. With another id, their delayed copy is now stopped only if its connection's close arrives within the first command's round trip, as it does unless that
  segment is lost again. Apache Kafka does not stop it at all.
- **That gap did not show on real processes.** A model tester delayed such a copy. aiokafka 0.10 was not affected. kafka-python 2.3 resends only to another coordinator, and
  [hangs otherwise](kafka-python-transaction-hangs-at-restart.md); a broker that was silent closes the old connection instead of executing the copy. A gateway change without a silence was not tried.
- **Built and dropped:** refusing connections whose first correlation id is 1, as kafka-python's is. It closed the gap in simulation, but KafkaJS also reconnects with that id, and its commit would fail.
- **The gap is open,** and this fix made it: `TransactionsTest.knownIssueDelayedCommitOfKafkaPythonWithAnotherClientIdEndsTheNextTransaction`. Undoing the fix would fail KafkaJS's commits at every planned restart.
