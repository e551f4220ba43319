# A future timestamp kept tiered records on the disk

A model's suspect from reading, shown on the simulated cluster only.

- **Symptom:** behind one record that was stamped an hour ahead, no uploaded record left the disk at a `local.retention.ms` of a minute.
- **Cause:** the evictable range ended at the first block with a recent timestamp. Producers may stamp up to a day ahead by default.
- **Fix:** a record also ages by the time since its append, [as in compaction](future-timestamp-suspends-maximum-lag.md). Behind that offset, timestamps count again.
- **Test:** `TieredLogTest.futureTimestampDoesNotDelayTheEviction`.
- **Cost:** none measured. `AppendTimeline` errs late, so such a record can stay for 1.5 times the limit.
- **Unchanged:** `retention.ms` deletes records, so it still waits for their timestamps, as in Apache Kafka.
