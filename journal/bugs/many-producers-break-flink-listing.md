# Flink could not start on a topic that had had 8,200 producers

Found by an independent model tester.

- **Symptom:** the `POOLING` sink failed with "Failed to get open transactions".
- **Cause:** it passes every producer id of its topic to ListTransactions, which was limited to 64 KiB because each shard got a copy.
- **Fix:** each shard gets only the ids that it can have issued, by their low bits. The limit covers the states and the pattern.
- **Test:** the listing test of `TransactionsTest` filters by 50,001 ids.
- **Cost:** none.
