# Converted batches exhausted a broker's heap

Found by an independent model tester.

**Symptom.** With `compression.type=uncompressed` and no quorum, 30 requests of 461 KB ended a broker with `OutOfMemoryError`.

**Cause.** Every bound counted wire bytes, but a request keeps its converted batches, up to 64 MiB, until its response.

**Fix.** `ConversionBudget` counts the growth against a second budget of `kafka.request_buffer_bytes`. While that is exhausted, a request for a topic with its own codec waits, with its connection's later requests. The growth also counts in the Produce window and in `HeldRequests`, so that an unavailable partition leaves half of the budget to others.

**Tests.** `ConversionMemoryTest`.

**Cost.** Up to 128 MiB more heap than the request buffer, and one request per client loop beyond that. Topics without `compression.type` pay one atomic read per request.

**Wrong guesses.** A retriable refusal, as the note proposed, loses batches with `acks=0` and reorders a pipeline. Waiting for the request buffer itself can deadlock, because waiting requests fill it. A check at admission misses the requests that the lease barrier releases together.
