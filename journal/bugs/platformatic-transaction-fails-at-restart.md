# A restart fails a transaction of @platformatic/kafka

Script: `platformatic-transaction-fails-at-restart`. Found by the third run of the new transaction case of `GatewayChangeTest`, which now omits this library. **Open.**

**Symptom.** One send failed four times, with three error responses and a closed connection, and the library gave it up.

**Cause, inferred.** After an abort, [each connection's next batch is refused once](../../docs/transactions.md#after-an-abort). A gateway change adds a disconnection, a redirection and another such refusal, and the library has three retries. No fix was tried, and Apache Kafka was not run.

The script passed its one run, with 12 producers, so it does not reproduce the failure yet.
