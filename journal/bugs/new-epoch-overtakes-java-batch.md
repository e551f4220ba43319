# A Java producer's send failed with `INVALID_PRODUCER_EPOCH`

Found by the benchmark's checker: one send at [full size](../where-the-time-goes.md), and six in a [run at a tenth](../comparison-at-a-tenth.md), both with gateways that changed repeatedly under overload.
The producers had no transactions, and no send had expired. The clients' logs were off, so the cause is inferred from the client's source and reproduced in a test, not read from those runs.

**Cause.** Unlike Apache Kafka's former leader, a former gateway still stores what it has received.

1. Batch 2 reaches a new gateway before batch 1 is stored, and is refused as out of order.
2. The client reads the success of batch 1 first. Batch 2 is now its oldest, so it starts a new epoch, and renumbers batches 2 and 3.
3. Batch 2 is stored in the new epoch through another gateway, before the first attempt of batch 3 is applied.
4. That attempt has an old epoch. The error is permanent, so the send fails, and the client renumbers its unanswered batches again, stored or not.

**Fix.** A Java producer without transactions gets a retriable error for an old epoch. Only that client can have started the new one, and it has then renumbered or given up every earlier batch of the partition.

**Not built.** Withholding the error of step 1, as for librdkafka, costs every real gap a retry, and its answer can be just as stale.

**Test.** `SequenceErrorTest.javaClientResendsABatchThatItsNewEpochHasOvertaken` runs the stock producer through those steps. Without the fix its third send fails with this error.

**Cost.** A program that names itself the Java client and sends an old epoch on purpose retries until its timeout.
