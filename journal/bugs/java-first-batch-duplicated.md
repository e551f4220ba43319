# A Java producer's first batch was stored twice

Script: `java-first-batch-duplicated`. Found by an independent model tester of idempotence.

With a stalled and then killed gateway, the first record of a producer and partition was stored twice.

**Cause.** The second batch reached the new gateway first, and got `UNKNOWN_PRODUCER_ID`. The client then renumbers all unanswered batches, including the first, which the old gateway still stored.

**Fix.** From release 2.5 the client gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, on which it starts a new epoch only for the batch after its last acknowledged one. That was read in the source of 4.4. It is part of [one rule](librdkafka-first-batch-lost.md).

**Tests.** `SequenceErrorTest.javaClientDecidesItselfWhetherItsBatchIsTheOldest`. In one run of the script no record was stored twice.
