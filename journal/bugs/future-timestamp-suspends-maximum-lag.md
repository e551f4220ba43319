# A future timestamp suspended `max.compaction.lag.ms`

Id: `future-timestamp-suspends-maximum-lag`. A lead from a model, shown on the simulated cluster only.

- **Showed as:** behind one record that was stamped an hour ahead, a superseded value outlived a maximum lag of a minute.
- **Cause:** the overdue range ended at the first timestamp that was not overdue. Producers may stamp up to a day ahead by default.
- **Fix:** a record is also overdue by the time since its append, from `AppendTimeline`, which errs only late. `min.compaction.lag.ms` is a separate bound that still reads timestamps, because it promises to keep records.
- **Test:** `CompactionTest.futureTimestampDoesNotSuspendTheMaximumLagOfLaterRecords` fails without the fix.
- **Cost:** one more timestamp lookup per forced pass if both lags are set.
