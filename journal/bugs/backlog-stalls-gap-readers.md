# A returned region's backlog stalled its consumers

An independent model tester found it in the [new pacing](../backlog-scheduling.md), before its release. 0.3.0 has a milder form.

- **Showed as:** while a default librdkafka producer drained 500 MB over links of 60 Mbit/s, all 12 consumers at gaps waited 19 to 46 s (3 of 3 runs). On 0.3.0 they waited 10 to 16 s (one run).
- **Cause:** `9d1754c8` paused backfill while its gateway's writes waited, and counted the shaper's own delay. Consumers' reads of gaps share that window, which stayed at 8 KiB although the inbound links were idle.
- **Fix:** a broker's own backlog leaves each source 2 MB/s (`cc1b587d`).
- **Tests:** `CongestionMonitorTest.ownBacklogMakesBackfillYieldButNotPause`, and the script `backlog-stalls-gap-readers`. Four versions of a simulated backlog never had a standing queue of slow writes during the transfers, so they gave the same result without the fix. In the last, with links of 2 MB/s and a backlog of 1 MB batches, a reader waited 14.8 s either way; that is not traced.
- **Related:** [an overload of live writes](overload-stalls-gap-readers.md).
