# Java 3.9 blocked after it had aborted a timed-out transaction

Found by an independent model tester.

- **Symptom:** the abort succeeded, and the next `sendOffsetsToTransaction` blocked for all of `max.block.ms`.
- **Cause:** the timeout had ended the epoch, and the response of protocol 1 cannot carry the next one.
- **Fix:** the gateway answers such an abort with `PRODUCER_FENCED`, as Apache Kafka does. librdkafka from 2.0 still gets its next epoch.
- **Test:** `TransactionsTest.timeoutAbortsAndOnlyVersion2ContinuesAfterItsOwnAbort`, whose case for protocol 1 had expected the success.
- **Cost:** a Java 3 producer that would have requested an epoch after that abort, because a batch had failed, is now fenced too.
