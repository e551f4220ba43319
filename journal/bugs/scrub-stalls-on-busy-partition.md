# A busy partition stopped the scrub

Script `scrub-stalls-on-busy-partition`, found by an independent model tester of storage.

- **Showed as:** while one partition received 6 MB/s, damage in another was not found in 120 s.
- **Cause:** the scrub followed a log's end, which moved faster than its 4 MiB/s.
- **Fix:** it stops where the log ended when its turn came. The next pass verifies the rest.
- **Test:** `ScrubberTest.logThatGrowsFasterThanTheScrubEndsWhereItsScrubBegan`.
- **Cost:** none.
