# One client's highly compressed batches stalled a broker's other clients

Found by an independent model tester.

**Symptom.** Pipelined requests of 2.8 KB, each decompressing to 60 MB, made another client wait for 19 s.

**Cause.** The window and the quotas count compressed bytes, so hundreds of such requests were validated without a break.

**Fix.** `DecompressionPacer` pauses a connection after it has spent 5 ms on requests with a ratio above 32. The pauses of a loop follow each other, so these requests take at most half of its time.

**Tests.** `DecompressionPacerTest`.

**Cost.** Producers with a ratio above 32 get half of a loop. Each new connection's first request is not paced, and neither is a draining broker.

**Rejected.** Charging decompressed bytes to the window would shrink it for ordinary compressed traffic, although the links carry only the compressed bytes.
