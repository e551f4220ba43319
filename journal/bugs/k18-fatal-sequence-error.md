# A gateway's return stopped an idempotent librdkafka producer

Script: `k18-fatal-sequence-error`. Found by an independent model tester of idempotence.

During a region outage, 1 of 100 producers stopped with "sequence desynchronization" in 3 of 14 kills.

**Cause.** Sequence errors were masked only behind a failure on the same connection, but the batch had failed on the substitute's, and its successor went to the returned gateway.

**Fix.** librdkafka gets the error only for its oldest batch, whatever the connection has seen. A real gap costs one more retry. It is part of [one rule](librdkafka-first-batch-lost.md).

**Tests.** `SequenceErrorTest.sequenceErrorIsReportedOnlyForTheOldestBatch`. In one run of the script no producer stopped.
