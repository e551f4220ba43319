# The first upgraded broker trusted its own clock

Script `clock-beside-previous-release` (K9), found by an independent model tester of recovery and upgrade.

- **Showed as:** beside 0.1.0, one upgraded broker whose clock was 30 days ahead emptied its partitions in all regions.
- **Cause:** 0.1.0 reports no clock, and `ClusterClock` then took the local clock as confirmed, to keep retention running.
- **Fix:** such peers confirm nothing. All expiry uses that one value: records, tombstones, producers and group offsets.
- **Test:** `ClusterClockTest.peersWithoutClockReportsConfirmNoTime`.
- **Cost:** the first upgraded region expires nothing by time until a second one is upgraded. A leader that still runs 0.1.0 keeps the fault.
