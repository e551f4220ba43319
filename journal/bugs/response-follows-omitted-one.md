# A Java producer's send ended without a result

The [long promise check](../promise-check-results.md) found it: `send_without_result`, for two producers that sent one record and closed. Neither record was stored or acknowledged.

- **Symptom:** the client logged `CorrelationIdMismatchException`, and `close()` returned without the callback. A producer of the supervised run logged the same once.
- **Trigger:** the region's disks stalled for 12 s while another region was isolated.
- **Cause:** `LeaseBarrier` held a Produce request, and a Metadata request was admitted behind it. `ClientFailover` then discarded the write without a response, because the client might have repeated it elsewhere, and closed the
  connection only after the Metadata response. Java takes each response for its oldest request's, and drops that request if the ids differ. The logs show the two ids; that path is inferred from them and reproduced in the test.
- **Fix:** once `ClientConnection` has omitted a response that a Java client expects, it sends no later one before the close. Three of the callers that omit a response had each prevented this themselves, and the others had not.
  librdkafka matches responses by their ids, and would resend stored batches if it lost theirs, so other clients still get them.
- **Test:** `LeaseBarrierTest#javaClientGetsNoResponseBehindADiscardedWrite`.
- **Cost:** the client repeats the later requests too.
- **On real processes,** an independent model tester isolated a region, and paused its brokers before the heal: `response-follows-omitted-one`. An earlier build left 24 of 48 sends without a result, twice; the fixed one none, with Java 3.9 and 4.4.
