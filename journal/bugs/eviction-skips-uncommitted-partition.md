# An eviction made a default group skip records

Found by an independent model tester.

- **Symptom:** after a cut of 10 s, librdkafka groups never got the records of its first 2 s. Their partitions had been idle.
- **Cause:** the position of a partition without a committed offset is only in its member's memory. The successor started at the end,
  by `auto.offset.reset=latest`. Apache Kafka rides such an outage out.
- **First fix:** no member was evicted while an assigned partition had no committed offset. librdkafka, KafkaJS and transactional loops
  commit only what they have consumed, so one idle partition cost such a group 45 s, and `producer-pool-outlives-eviction` failed again.
- **Fix:** before an eviction, `StartOffsets` looks up the log start and the first record of each such partition. If no record is older
  than the group's last assignment, the owner has started at the log start with `earliest` and with `latest`, so the coordinator commits
  that offset. It needs no new format, and replaces an exemption for Kafka Streams' repartition topics.
  It missed [offsets outside the log](eviction-skips-after-expired-offset.md).
- **Tests:** `StartOffsetsTest`, and the script `eviction-skips-uncommitted-partition`: the first records of idle partitions arrived 2.1 s
  into a cut, and before the fix only after its end. With `--history` the group waits, and neither skips nor repeats.
- **Cost:** one round of lookups, and offsets that no client has committed. No timestamp can make a group skip a record, but one from a clock
  that is ahead delivered 3,000 older records to a `latest` group. A first timestamp over 1 s in the future now prevents the commit. One between the
  assignment and the eviction still caused it, so [positions have replaced the timestamps](eviction-replays-future-timestamps.md).
- **Still waits for the session timeout:** a partition with older records, until it gets one or retention empties it; and a group with no
  committed offset, because one that never commits would return to the coordinator's offset at every rebalance.

| Not built | Why |
| --- | --- |
| Commit the member's ListOffsets answer or Fetch position | Neither request names a group, and both go to another broker |
| Commit the partition's end at the outage, or any partition's start | The first skips records with `earliest`; the second delivers the whole history with `latest` |
| Evict if the end has not moved since the assignment | A record between that check and the successor's ListOffsets is skipped |
| Commit only a partition that is empty at the eviction | One record in the outage's first 2 s would cost the group 45 s |
