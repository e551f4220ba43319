# After one abort, KafkaJS never committed offsets again

Found by an independent model tester.

- **Symptom:** every `sendOffsets` after an abort failed with `GROUP_LOAD_IN_PROGRESS`.
- **Cause:** the first TxnOffsetCommit after an abort is refused, because it may be a delayed one, and a retry is expected. KafkaJS's list
  of retriable errors misspells that code, so the application aborted again.
- **Fix:** versions 0 and 1 get `UNKNOWN_TOPIC_OR_PARTITION` instead of `COORDINATOR_LOAD_IN_PROGRESS`, whatever the cause. Apache
  Kafka also replaces the code in these versions, for old Java clients. The protection against delayed requests stays.
- **Test:** `TransactionalOffsetsTest.kafkaJsGetsTheErrorThatItRetriesAfterAnAbort`.
- **Cost:** one of KafkaJS's backoffs, 300 ms by default, after an abort or a reconnection.
