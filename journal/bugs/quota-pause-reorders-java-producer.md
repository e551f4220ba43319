# A long quota pause reordered a Java producer

Script: `quota-pause-reorders-java-producer`. Found by an independent model tester of [the fix that caused it](quota-exceeded-by-large-requests.md), which was never released.

**Symptom.** Without idempotence, a fault or a timeout, records 0, 1, 2, 3 were stored as 0, 3, 2, 1.

**Cause.** The broker discarded the requests that a pause would hold for over 30 s, and closed the connection. It assumed that every client resends in order, but Java reverses its batches in flight.

**Fix.** Only librdkafka is paused for over 10 s, and only its input is discarded. Other libraries get the long throttle time in the response, and wait by themselves. Their requests in flight extend it.

**Rejected.** The request's own timeout, as the note proposed: with the default of 30 s, Java would time out in the pause, and reorder just the same.

**Test.** `QuotaTest.javaRequestsInFlightAreStoredDuringALongThrottleTime`.

**Cost.** A library other than librdkafka that ignores the throttle time can exceed a small quota, as before.
