# A new member took an evicted member's fence, and the committed offset went back

Found by an independent model tester. It reopened [an earlier fix](evicted-member-rejoins-and-commits.md).

- **Symptom:** an instance started in a region during its cut of 14 s, and joined before the evicted Java member. That member's stale commit then
  lowered an offset from 70 to 60. Apache Kafka passes.
- **Cause:** the first join from a region deleted the record of an eviction there, and only that join was marked for `RejoinFence`.
- **Same mistake:** a classic join deleted the record at `MEMBER_ID_REQUIRED`, so its client was unmarked if that response was lost, the id expired, or
  a sweep met it pending. A static member's rejoin could delete it too. A new instance also lifted the refusal of
  [offsets without a member id](evicted-kafkajs-member-commits.md), and the [ban on converting a mixed group](evicted-member-cannot-rejoin-mixed-group.md).
- **Fix:** only a join under the evicted id deletes the record; otherwise it expires after one to two minutes. Until then every join from that region
  is marked. Offsets without a member id are accepted again once a request has named the evicted id, which tells its client of the eviction, and a new
  id has joined after that. Both facts are fields that 0.3.0 keeps without reading them.
- **Rejected:** refusing those offsets until the record expires. A KafkaJS application that was idle since its start would fail for up to two minutes
  after every short outage.
- **Tests:** the script, and `RejoinFenceTest.memberIsFencedAlthough...`. `TransactionalOffsetsTest.firstOffsetWithoutAMemberIsRefused...` expected a
  new member to lift the refusal, which is this bug; it now requires the evicted member itself.
- **Cost:** a new instance that joins in those two minutes has the fence's limits for five: it cannot lower another member's offset. If an evicted
  KafkaJS instance is killed before its first transaction, its replacement's offsets fail until the record expires. An evicted classic member delays
  its shard's conversions to the classic protocol for that long, and costs two more records.
- **Limit:** a classic join does not name its former id. If an application continues its first transaction after a request has failed with
  `UNKNOWN_MEMBER_ID`, and a new instance joins in between, its offsets without a member id are [accepted](kafkajs-heartbeat-lifts-eviction-fence.md).
- **Later:** the record [outlasts a long outage](long-cut-drops-rejoin-fence.md), and [a refused producer is admitted after a join](rejoined-kafkajs-member-is-refused.md).
