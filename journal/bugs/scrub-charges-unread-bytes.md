# A scrub pass could take twice its time

A lead of an independent model tester, from reading.

- **Cause:** each step was charged 1 MiB, but with batches of just over 512 KiB it reads only one.
- **Fix:** a step is charged the bytes that it has verified.
- **Test:** `ScrubberTest.verifiesEveryByteWithinFiveDays`, with batches of 600 kB.
- **Cost:** such logs are now read at the configured rate.
