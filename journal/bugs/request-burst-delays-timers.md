# A burst of requests delayed timers and sockets

Found by an independent model reviewer.

**Symptom.** With 15,000 partitions, bursts of 200 Metadata requests got a broker judged degraded.

**Cause.** `RequestScheduler` requeued itself as a task. Netty looks at its quantum, timers and sockets only after 64 tasks.

**Fix.** The waiting requests run in slices of 5 ms, from a timer.

**Tests.** `RequestSchedulerTest#timerPassesABurstOfSlowRequests`. `#otherTasksPassABurstOfSlowRequests` now expects the other task one request earlier.

**Cost.** One poll of the sockets per slice. The burst itself was not repeated on real processes.
