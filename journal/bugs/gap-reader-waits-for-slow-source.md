# A reader in a gap waited for a slow source beside a healthy one

Id: `gap-reader-waits-for-slow-source`. Found by an independent model tester, on real processes.

- **Showed as:** during a backfill, the round trips to one source rose to 200 ms. Four of eight consumers waited 28 to 45 s, most until the run ended.
- **Cause:** pacing takes the longer path for a queue, and falls to 1 KiB per round trip. A task has one request at a time, and every read of its range waited for that request.
- **Failed attempt, `f3379c5`:** reads of a range were forwarded to another source once its transfer was older than 5 s. The longest wait fell to 10.8 s. But a large batch takes that long on a healthy link too, and each reader then fetched its own copy. An independent model tester of that change (`gap-readers-repeat-overdue-transfer`) measured waits of 15 to over 45 s for ten readers, against under 12 s before, with no second fault. It was undone.
- **Rejected:** abandoning the transfer, with which a large batch on slow links would never arrive. Choosing by node health, which did not notice round trips of 90 ms.
- **Fix:** the pacing still cannot tell a longer path from a queue, but it need not. After 1.5 s, a reader's task is requested again, once for all its readers, if another source's window is six times larger. A large batch on equal links stays where it is. The script waited 2.8 s in one run, and `GapReaderTest` 6.8 s instead of 22.
- **Wrong turn:** excluding the slow source made the task count as having one copy. Other readers then bypassed their tasks, and their forwarded reads went to the slow source: 17 s.
