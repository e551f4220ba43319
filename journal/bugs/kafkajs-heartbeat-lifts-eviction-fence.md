# An evicted KafkaJS member commits its stale transaction after a heartbeat

Found by an independent model tester. Open; it is the limit of [an earlier fix](new-member-takes-rejoin-fence.md), and no regression.

- **Symptom:** a cut of 6 s during a job's first transaction gives `read_committed` consumers 2 to 6 records twice. The handler calls `heartbeat()`
  from a timer and ignores its errors, and the region has a second instance, new or evicted too (`--peer`). Apache Kafka passes.
- **Cause:** the heartbeat names the evicted id, so the other instance's next join counts as this member's rejoin and ends the refusal of offsets
  without a member id. By reading, so does a handler that repeats a refused transaction.
- **Rejected:** ending the refusal only [for each producer](rejoined-kafkajs-member-is-refused.md). One correct transaction would then fail after
  every short outage, and all for two minutes with clients that do not rejoin at that error.
- **Not built:** counting only a join on the connection that named the evicted id. Gateways do not forward the connection of a join or heartbeat.
