# A pause reordered a Java producer that was idle during it

Script: `idle-java-reordered-after-pause`. Predicted by a model code review.

- **Showed as:** 20 of 20 producers without idempotence were reordered in a burst that they sent 20 s after their gateway had resumed.
- **Cause:** a connection that predates a pause accepts no more writes, and was closed only at its next one, however late. The client had pipelined several batches by then, and resent them in reverse.
- **Fix:** a broker that resumes half-closes the connections of Java producers as soon as each has no request. The client reconnects with nothing in flight. Which requests are executed has not changed.
- **Tests:** `ClientFailoverTest.resumedBrokerDisconnectsAJavaProducerBeforeItsNextWrite`, `NodeHealthTest.aResumedBrokerReportsItsAbsenceToItsListeners`. The script passes.
- **Rejected by reasoning:** executing a request that arrives long after the pause. After a machine's pause, TCP can deliver an abandoned request that late.
- **Remains:** batches in flight during the pause are reordered, which the guarantee excepts.
