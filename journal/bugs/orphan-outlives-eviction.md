# An orphaned transaction outlived its member's eviction

Found by an independent model tester of [the orphans' timeout](../transaction-participants.md#orphans-within-their-timeout).

- **Symptom:** a region was cut off between a Java 4 transaction's first append and its registration. Its member was evicted, but `read_committed`
  consumers waited for `transaction.timeout.ms`. A restart of the partition's leader started that timeout again.
- **Cause:** an eviction fences only a producer with an open transaction, and the coordinator knew of none. The orphan's age was only in memory.
- **Fix:** such an eviction marks the transactional id until its next transaction opens, and the orphan check does not wait for a marked id's timeout.
  The coordinator also keeps the highest reported age, and returns it, so a restarted leader continues from there. Both need feature level 3.
- **Rejected:** ending the epoch at the eviction would stop idle applications at every short outage. Opening a transaction for the orphan would let
  an overtaking commit succeed without its records.
- **Tests:** `TransactionalOffsetsTest.orphanOfAnEvictedMemberIsAbortedBeforeItsTimeout`, `OrphanTest.leaderContinuesFromTheAgeThatAnEarlierLeaderHasReported`
  and `TransactionTableTest.orphanFenceReturnsTheHighestAgeOfTheCurrentTransaction`.
- **Cost:** readers still wait for two sweeps, up to 10 s, and each restart adds as much to the timeout. If the first transaction of a marked id after
  its member's return is cut off in the same way, it is aborted early too.
