# After a pause, a broker held producers of compressible data for twice as long

Found by an independent model tester, in the fix of [compressed-batches-pause-broker](compressed-batches-pause-broker.md).

**Symptom.** After a SIGSTOP of 30 s during the validation of such a batch, a new producer waited 40 s at a healthy broker.

**Cause.** `DecompressionPacer` charged wall time without a bound.

**Fix.** It charges at most 5 ns per decompressed byte: 0.3 s for the largest request.

**Tests.** `DecompressionChargeTest`.

**Cost.** On a slower processor, such requests get more than half of a loop.
