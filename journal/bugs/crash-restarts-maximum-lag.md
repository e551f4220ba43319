# Behind a future timestamp, a crash restarted `max.compaction.lag.ms`

Id: `crash-restarts-maximum-lag`. Found by an independent model tester of the fix of `future-timestamp-suspends-maximum-lag`, on real processes.

- **Showed as:** with a lag of 40 s and one record stamped 50 minutes ahead, a broker that was killed at 37 s still served a superseded value at 75 s.
- **Cause:** `AppendTimeline` is stored only with snapshots, so replayed records had no sample. A snapshot within 5 s of an append lacked it too, and an idle group takes no other.
- **Fix:** a snapshot ends with a sample of its own end offset. If the topic has a maximum lag, a replayed batch's timestamp stands for its append, unless it is in the future.
- **Why it loses nothing:** samples only end the head. `min.compaction.lag.ms` and retention compare timestamps.
- **Test:** `CompactionTest.crashOfAllReplicasDoesNotRestartTheMaximumLag`.
- **Cost:** up to 16 bytes per snapshot. After a restart, a backdated record of such a topic can end the head early.
- **Rejected:** counting replayed records as overdue, which would compact the head at each crash; following the other replicas' passes, which fails if all crash; a checkpoint by time, which one producer could force on a whole loop.
