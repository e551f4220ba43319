# An eviction missed the open transaction of a producer pool

Found by an independent model tester.

- **Symptom:** a lost region's Spring members were evicted in 2 s, but `read_committed` consumers waited 60 s for a transaction's timeout.
- **Cause:** a member's record held one transactional id. Spring's listener threads take their producers from a shared queue.
- **Fix:** the record keeps the member's earlier producers too, up to 2 KiB (about 50 ids), and the eviction waits until all are fenced.
- **Test:** `TransactionalOffsetsTest.evictionAbortsTheTransactionOfAnEarlierProducerOfTheMember`.
- **Cost:** up to 2 KiB more per TxnOffsetCommit of a member with a pool. Evicting one member of a process aborts the open
  transactions of the producers that it shares with the others. A producer that has never committed offsets stays unknown.
