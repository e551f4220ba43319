# KafkaJS got success for a record that was never stored, after compaction

Id: `kafkajs-lost-after-compaction`. Found by an independent model tester of producers, as a remainder of [this loss](kafkajs-acknowledged-not-stored.md).

- **Showed as:** a failed send was stored, and compaction removed it. The producer's next send with as many records succeeded, and was in no region (4 of 4 producers).
- **Cause:** `BatchVerifier` counted a removed batch as equal, and compared only the remaining records of a partly compacted one. Retention and DeleteRecords had the same effect. The wrong guess was that a removed batch's sequence comes only with its retry.
- **Fix:** a batch is confirmed only if each of its records has been compared. Otherwise it is a sequence error, which `SequenceConflicts` resolves with a [successor id](kafkajs-stuck-after-failed-send.md).
- **Rejected, by reasoning:** accepting a partly compacted batch with an equal base timestamp. Applications can set timestamps.
- **Tests:** `BatchVerifierTest.compactedBatchIsNotConfirmed` and `deletedBatchIsNotConfirmed`. The latter, and two assertions of `BatchRecordsTest`, had required the wrong behaviour.
- **Cost, not measured:** a true retry of a batch that has lost a record cannot be recognized. For KafkaJS and other libraries with requests without tagged fields it is stored again, behind newer values of its keys. Other libraries, except Java and librdkafka, get `OUT_OF_ORDER_SEQUENCE_NUMBER`. The same holds for a first attempt that is deleted before its comparison.
