# An abort in an isolation stopped librdkafka

Script: `abort-in-isolation-stops-librdkafka`, found in [the coordinator's design](../transaction-coordinator.md#an-abort-without-a-registration).

**Symptom.** A producer that aborted during its region's isolation of 15 s got the fatal `INVALID_TXN_STATE`. Against Apache Kafka, with its clients cut off for as long, none of 10 did.

**Cause.** librdkafka sends EndTxn once it has sent AddPartitionsToTxn, whatever the result, and does not retry that request during an abort. The gateway answered `NOT_COORDINATOR` at the first failed proposal, so the abort found the previous transaction's commit. Kafka's request is only delayed.

**Fix.** The gateway repeats a registration for 25 s, unless its client has left or the region has a better gateway. The abort waits behind it on the same connection. Accepting the abort itself stays wrong, because it would also confirm one that follows a commit whose response was lost.

**Test.** `TransactionsTest.registrationWaitsForTheEndOfAnIsolation`.

**Cost.** Without a coordinator, a registration is refused after 25 s instead of at once, and is proposed up to 20 times a second meanwhile.

**What remains** is the client's defect: if the request is lost in a crash, 10 of 10 producers stop, here and against Apache Kafka (`abort-after-crash-stops-librdkafka`, one run each). librdkafka's development branch resolves the registration before an abort.
