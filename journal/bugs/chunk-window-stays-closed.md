# A snapshot's transfer stayed at 4 KiB per round trip

A lead from a model tester's reading of the code, shown by a unit test only.

- **Cause:** `ChunkWindow` kept the transfer's shortest round trip as its baseline. If the path then became over 120 ms longer, every acknowledgement looked like queueing until the transfer ended.
- **Fix:** a delay that persists at the smallest window becomes the baseline.
- **Test:** `ChunkWindowTest`, which fails without the fix.
- **Cost:** on a link that other traffic delays by over 120 ms, a snapshot now competes with that traffic instead of yielding to it. Not measured.
