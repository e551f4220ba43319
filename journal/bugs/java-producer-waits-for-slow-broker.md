# An idempotent Java producer waited for a slow broker that it had left

`DegradationTest` found it, in seed 0 with two client and two replica loops, after other commits had changed that run.

**Symptom.** One replica loop took 14 ms per task. The broker was degraded after 1.05 s, and the producer knew its new gateway after 1.3 s. Its requests in flight waited 3.02 s, against a bound of 3.

**Cause.** Only `unresponsive`, `late_responses` and `flapping` made the producer abandon them. The broker's own `slow_process` hides the second, and the first came after 2.55 s.

**Fix.** `slow_process` counts too. The race for which a degraded broker was left to answer by itself [is gone](../silent-brokers.md). In 24 seeds, three waits fell, from 3.0, 2.4 and 2.0 s to 1.7, 1.9 and 1.3 s, and none over 0.5 s rose.

**Wrong guess.** That [excusing a loop's delay in probes](verdicts-spread-under-load.md) had delayed the verdict. Without that change, the verdicts of all 24 seeds came at the same times.

**Test.** `ProducerRebootstrapTest#withIdempotenceAbandonsItsRequestToABrokerThatStalls`. Its case `SLOW_PROCESS` replaces the opposite one of `keepsItsRequestToADegradedBroker`.

**Cost.** The abandoned batches are sent once more.
