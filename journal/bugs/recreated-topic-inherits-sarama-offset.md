# A recreated topic inherited sarama's offsets

Found by an independent model tester.

- **Symptom:** a topic was deleted during its coordinator's failover, and created again. The group skipped the new topic's first 100 records.
- **Cause:** the library stores an offset with a retention time in a version without the topic id. After a load, its id matched any
  topic of that name. For the same reason, a late deletion of the old topic removed such offsets of the new one.
- **Fix:** `RecordCodec` stores the id beside such a value, in a field that 0.3.0 keeps without reading it.
- **Test:** `CommittedOffsetsTest.offsetWithARetentionTimeKeepsItsTopicIdAcrossALoad`.
- **Cost:** 25 bytes per such offset. One that an earlier release has stored gets its id at its next commit.
