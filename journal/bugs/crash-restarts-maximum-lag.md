# Behind a future timestamp, a crash restarts `max.compaction.lag.ms`

Id: `crash-restarts-maximum-lag`. Found by an independent model tester of the fix of `future-timestamp-suspends-maximum-lag`, on real processes. Open.

- **Showed as:** with a lag of 40 s and one record stamped 50 minutes ahead, a broker that was killed at 37 s still served a superseded value at 75 s.
- **Cause, by reading:** `AppendTimeline` is stored only with snapshots, which the WAL's growth paces. A crash loses the later samples, and those records' age starts again at 0.
- **Rejected:** counting replayed records as overdue, which would compact the head at each crash.
- **Not tried:** a checkpoint by time for such partitions, or a search for overdue timestamps behind the future one.
