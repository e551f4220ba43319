# A broker with a slow clock refused correct records for good

Id: `slow-clock-refuses-timestamps`. Found by a model code review, and shown on real processes.

- **Showed as:** a broker whose clock was two days slow restarted while the other regions were paused. All 16 records of two kcat producers failed with `INVALID_TIMESTAMP`, which no client retries.
- **Cause:** without the other regions' votes, the local clock decided the timestamp limits. Only LogAppendTime waited for an agreed time.
- **Fix:** the error is `NOT_ENOUGH_REPLICAS` unless the time of the check is the agreed one. The connection of a pipelining producer without idempotence then closes, so that no later batch overtakes the retry. The same run now stores all 16 in order; kcat needs `-E` to survive the close.
- **Tests:** `ProduceTest.brokerWithoutAnAgreedTimeRefusesATimestampRetriablyAndStoresNoLaterBatch`, `LogAppendTimeTest.slowClockOfABrokerThatStartsInIsolationIsNeverTheAgreedTime`.
- **Cost:** at such a broker, a timestamp that really is invalid is retried too.
