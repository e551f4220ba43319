# A silent broker made idempotent librdkafka producers store records twice

Script: `idempotent-librdkafka-duplicates`. Found by an independent model tester of producers.

Each pause stored 3 to 18 records twice.

**Cause.** A refusal completes before its pending predecessor, whose success then ended the masking of sequence errors. The next batch got `OUT_OF_ORDER_SEQUENCE_NUMBER`, and the client renumbered the batches that the silent broker had stored.

**Fix.** librdkafka gets that error only for its oldest batch. For other clients, only a success at or after the failed sequence ends the masking. It is part of [one rule](librdkafka-first-batch-lost.md).

**Tests.** `SequenceErrorTest.lateSuccessOfAPredecessorDoesNotUnmaskTheSuccessorOfARefusedBatch`. The script has 0 duplicates in 3 pauses.
