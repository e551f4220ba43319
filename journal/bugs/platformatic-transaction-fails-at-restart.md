# A pause or restart fails a transaction of @platformatic/kafka

Script: `platformatic-transaction-fails-at-restart`. Found by the third run of the new transaction case of `GatewayChangeTest`, which now omits this library. **Open.**

**Symptom.** One send failed four times, with three error responses and a closed connection, and the library gave it up.

**Cause.** The library sends its `timeout`, by default 5 s, as the transaction timeout, and sleeps 1 s before each retry. A pause of 3 s costs up to three retries: [the refusal after an abort](../../docs/transactions.md#after-an-abort), the resumed broker's close, and that refusal on the new connection. The coordinator has then aborted the transaction, and the fourth attempt gets `INVALID_PRODUCER_EPOCH`.

| 150 producers, one run each on busy cores | Failed |
| --- | --- |
| Two planned restarts | 0; no send needed more than two retries |
| One restart, and a pause of each of three brokers | 145, all fenced: 5 at the restart, and 30 with the symptom's sequence |
| The same with `timeout: 60000` | 0 |

The script passed until it had those pauses. Now 12 of its 12 producers failed.

**Wrong guess.** The retries were thought to be used up by a restart, so the manual advised raising `retries`.

**No fix was built.** The refusal keeps an aborted batch out of the next transaction, and the close keeps a resumed broker from executing requests that were repeated elsewhere. A longer timeout than the client's would delay the readers behind a dead producer. Apache Kafka was not run.
