# An evicted KafkaJS member committed its transaction

Found by an independent model tester.

- **Symptom:** after an isolation of 6 s, `read_committed` consumers got a partition's records from the evicted member and from its successor.
- **Cause:** KafkaJS's TxnOffsetCommit names no member. The eviction fenced nothing, and the library accepts such offsets from anyone.
- **Fix:** such a request marks the group's present members, and a group with a marked member is not evicted.
- **Wrong guess:** that mark alone, the tester's proposal, misses an eviction during the group's first transaction. So a departure
  records the region of the eviction, and such requests from there get `UNKNOWN_MEMBER_ID` until as many members have joined from
  that region, or the departure is forgotten after one to two minutes. Both are fields that 0.3.0 keeps without reading them.
- **Tests:** `TransactionalOffsetsTest.groupWhoseProducerNamesNoMemberIsNotEvicted` and `firstOffsetWithoutAMemberIsRefused...`.
- **Cost:** these groups take over at their session timeout, 30 s in KafkaJS, as with Apache Kafka. Each such request lists the group's members.
