# A KafkaJS member that had rejoined was refused for two minutes

Found by an independent model tester. A regression of [an earlier fix](new-member-takes-rejoin-fence.md). Partly fixed, and open.

- **Symptom:** a job without a transaction since its start was evicted and rejoined. Each `sendOffsets` then failed with `UNKNOWN_MEMBER_ID` and
  caused a rebalance: up to 59 transactions in 115 s. Apache Kafka passes.
- **Cause:** the refusal ended only after a request had named the evicted id. KafkaJS names it in none if it restarts its consumer, after a cut of
  26 s, or if its stale transaction is refused (`--busy`).
- **Fix:** `RefusedProducers` admits a producer's later transactions once it has been refused and a new id has then joined from its region. Another
  producer's refusal admits nobody else. The state is in memory, so a new coordinator refuses once more.
- **Test:** `TransactionalOffsetsTest.offsetWithoutAMemberIsAcceptedAfterItsProducersRefusalAndAJoin`. The script's input is now copied in at most 5 s.
- **Cost:** a handler that repeats its refused transaction is admitted if another instance has joined in between; see
  [that issue](kafkajs-heartbeat-lifts-eviction-fence.md).
- **Open:** after the restart, one correct transaction of each producer still fails, because that join equals a new instance's. With `--busy`,
  one also failed in 7 of 9 runs, and in none of 4 whose record ends 22 s after the heal instead of 8 s. Probably the coordinator moves back in
  between, which is not traced; replicating the refusals was not built.
- **Rejected:** counting any join, which is the earlier bug. Matching the client id and address, which instances on one machine share.
