# An eviction made a default group skip records

Found by an independent model tester.

- **Symptom:** after a cut of 10 s, librdkafka groups never got the records of its first 2 s. Their partitions had been idle.
- **Cause:** the position of a partition without a committed offset is only in its member's memory. The successor started at the end,
  by `auto.offset.reset=latest`. Apache Kafka rides such an outage out.
- **Fix:** no member is evicted while an assigned partition of its group has no committed offset. A tester read that this
  would delay Kafka Streams for an empty repartition topic, which it always reads from the start, so those are exempt.
- **Test:** `EvictionTest.groupWithAnUncommittedPartitionWaitsForTheSessionTimeout`. The other tests of evictions now commit offsets first.
- **Cost:** such a group takes over at its session timeout, 45 s, even with `earliest`. An outage that lasts longer still skips with
  `latest`, as with Apache Kafka, and now skips the records of 45 s instead of 2 s. Java's automatic commits cover all partitions in 5 s.

| Not built | Why |
| --- | --- |
| Commit the member's ListOffsets answer (the tester's proposal) | That request names no group, and goes to another broker |
| Commit the partition's end at the outage, or its start | The first skips records with `earliest`; the second delivers the whole history with `latest` |
| Commit the end of a partition that is still empty | Right for both settings, and it would restore the fast takeover for `earliest`. It needs a ListOffsets path from the coordinator, and shows offsets that no client has committed. |
