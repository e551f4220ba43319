# librdkafka reported a record at another record's offset

Found by an independent model tester.

- **Symptom:** the two records of a retried batch were reported as delivered without an offset and at offset 0, which held another record.
- **Cause:** a retry older than five batches gets `DUPLICATE_SEQUENCE_NUMBER` with the base offset -1. librdkafka takes that for a
  success, and adds each record's index.
- **Fix:** every client but Java, which needs exactly -1, gets the base offset -2^40 with that code. All its offsets stay negative.
- **Test:** `SequenceErrorTest.noRecordOfAnOldRetryGetsAnOffsetInLibrdkafka`.
- **Cost:** none.
