# A success without an offset

Script `k5-success-without-offset` (K5), reproduced by an independent model tester of idempotence. **Not changed, so the script still fails: the answer is incomplete but true.**

- **Showed as:** after a broker hung and was killed, 48 to 67 sends of a Java producer succeeded with offset -1. Each record was stored once.
- **Cause:** the client sends five newer batches through another gateway before it retries one that the hung broker had forwarded. The partition remembers five offsets, so it answers `DUPLICATE_SEQUENCE_NUMBER`.
- **The success is true:** a producer's batches are admitted only at consecutive sequences. `ProducerState.classifyUnexpectedBatch` gives that answer only for a range between the first sequence that this epoch stored and the oldest remembered batch, so every record of it is in the log. Any other range gets `OUT_OF_ORDER_SEQUENCE_NUMBER`.
- **The offset is not wrong:** Java 4.4's `Sender` completes such a batch without an offset by design, and `RecordMetadata.hasOffset` returns false for it. That [did not hold for librdkafka](old-retry-reports-offset-zero.md).
- **Alternatives, not built:** no fixed number of remembered batches bounds how far a client runs ahead, and a larger one changes the replicated state. Searching the log backwards needs a limit too, and finds nothing after compaction or retention. Refusing would fail a send whose record is stored.
