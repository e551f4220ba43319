# An idle group waited for its session timeout

Found by an independent model tester of [the rule for clients that rejoin in the background](evicted-member-commits-its-positions.md). It is narrowed, and open.

- **Symptom:** kcat members that had consumed nothing since their start took over after 44 s, and after 2 s in 0.3.0.
- **Cause:** only a present member's commit showed that the group uses no transactions, and librdkafka commits nothing while it is idle.
- **Fix:** the stored offsets show it too, if an earlier member has committed one and no transaction has. So a deployment costs nothing, whether rolling or not.
  An offset that the coordinator commits now has an origin, because one without counts as a transaction's.
- **Tests:** `TransactionalOffsetsTest.idleGroupIsEvictedIfItsEarlierMembersCommittedOnlyWithoutTransactions`, and the script with `--redeployed`.
- **Cost:** an application that is redeployed with transactions is exposed in its [first one](first-transaction-after-eviction.md).
- **Open:** the script's default, in which only an administrator has committed. Up to its first TxnOffsetCommit, a transactional loop that starts from
  such offsets sends the group the same requests, and its eviction duplicates output. A lag of zero would exclude a batch in progress, but the
  coordinator learns of an outage too late to tell whether a record preceded it.
