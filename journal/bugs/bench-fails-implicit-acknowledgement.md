# `bench` failed a correct log

Found by an independent model tester.

- **Symptom:** `ack_digest_mismatch` with idempotent librdkafka producers, although every record was stored once.
- **Cause:** librdkafka reports a batch that its successor has acknowledged at offset -1001. The checker took only -1 for unknown.
- **Fix:** every negative offset is unknown. Such a record must be in its partition once, so these runs are no longer `INCOMPLETE`.
- **Test:** `LogCheckerTest.requiresARecordThatWasAcknowledgedWithoutAnOffset`.
- **Cost:** none. Not built: naming the record behind a digest mismatch, which needs every acknowledgement in memory.
