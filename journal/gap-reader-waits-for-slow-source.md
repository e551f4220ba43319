# A reader in a gap waited for a slow source beside a healthy one

Id: `gap-reader-waits-for-slow-source`. Found by an independent model tester, on real processes.

- **Showed as:** during a backfill, the round trips to one source rose to 200 ms. Four of eight consumers waited 28 to 45 s, most until the run ended.
- **Cause:** pacing takes the longer path for a queue, and falls to 1 KiB per round trip. A task has one request at a time, and every read of its range waited for that request.
- **Fix:** if a source has a transfer that is older than a read's timeout, reads of the ranges requested from it are forwarded, provided that another source has no such transfer. Forwarded reads ask that source first.
- **Rejected:** abandoning the transfer, with which a large batch on slow links would never arrive. Choosing by node health, which did not notice round trips of 90 ms.
- **Test:** `CatchUpTest.gapReadsBypassASourceWhoseRoundTripsHaveRisen`. Without the fix, its reader gets nothing for 60 s.
- **Cost:** forwarded records cross a link twice.
- **Limit:** pacing is unchanged, so the replica is not in sync until the slow transfers end. By reading, a rise on both links still slows readers until the long-term minimum of the round trip expires.
