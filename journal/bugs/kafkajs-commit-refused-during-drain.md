# A drain failed KafkaJS's commit

Found by an independent model tester, who saw the same on Apache Kafka.

- **Symptom:** during a planned restart, `commit()` threw `NOT_COORDINATOR_FOR_GROUP`, and the transaction stayed open.
- **Cause:** the broker began to redirect between the client's lookup and its EndTxn, which KafkaJS never retries.
- **Fix:** a redirecting broker forwards that client's EndTxn. Its next lookup moves it.
- **Wrong guess:** that alone left 3 failures in the script. The gateway now also repeats a command whose outcome is unknown, as
  when the region's replica exits. A late copy names the ended transaction, or none, and changes nothing.
- **Test:** `TransactionsTest.drainingBrokerEndsTheTransactionOfKafkaJsOnly` and the next.
- **Cost:** none known.
