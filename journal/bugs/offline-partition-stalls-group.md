# After an eviction, a partition without a quorum stalled its member's other partitions

Found by an independent model tester of [the check after an eviction](eviction-replays-future-timestamps.md), which caused it.

- **Symptom:** with one broker down and another region cut off, Java and librdkafka members read nothing for 45 s, and KafkaJS for 300 s.
- **Cause:** OffsetFetch waited for a confirmed log start of each partition that it named. KafkaJS rejoined at each timeout, and each assignment restarted the 45 s.
- **Fix:** after 1 s the coordinator takes any replica's log start, from a read at offset -1. Without a quorum that cannot advance. A new check inherits the wait of an unfinished one.
- **Rejected:** answering unchecked before the gateway's timeout, the tester's proposal, would return an offset that retention has passed.
- **Tests:** `StartOffsetsTest.offsetFetchDoesNotWaitForAPartitionsQuorum` and the next.
- **Cost:** a replica that lags can report an earlier start. A partition without any reachable replica still stalls its member for 45 s.
