# Java 3.9 blocks in a transaction that has timed out

Script: `java3-blocks-in-timed-out-transaction`. Found by an independent model tester in the history check, after a one-way cut of 12 s. A client defect: both of that tester's runs against Apache Kafka had it too.

**Cause**, inferred from the client's log. AddPartitionsToTxn gets `PRODUCER_FENCED`, and the client enters its fatal state without failing the AddOffsetsToTxn that is queued behind it. That request never reaches a broker, and the fence is the right answer, so nothing was changed.
