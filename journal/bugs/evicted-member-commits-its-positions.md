# An evicted Java member that committed its positions duplicated its batch

An independent model tester found it beside [the fence of rejoined members](evicted-member-rejoins-and-commits.md); 0.3.0 has it too.

- **Symptom:** after a cut of 8 s during a slow batch, 10 inputs had two committed outputs. The classic protocol and Apache Kafka pass.
- **Cause:** the client's background thread clears the assignment. `sendOffsetsToTransaction` with no offsets sends no request, so `RejoinFence` never saw the transaction.
- **Same mistake:** librdkafka without a rebalance callback rejoins and fetches its offsets in the background, and then commits a stale
  transaction in its new generation. That was a suspect; `evicted-librdkafka-member-commits` showed it, and passed with a callback.
- **Fix:** a group with a member that may rejoin in the background is evicted only if a present member has committed without a
  transaction, and none with one. The first condition covers the first transaction after the members' start.
- **Tests:** both scripts, and `TransactionalOffsetsTest.groupThatJoinsInTheBackgroundIsEvictedOnlyWithoutTransactions`.
- **Cost:** transactional groups wait for the session timeout and then for their open transaction, as with Apache Kafka, unless they use
  the classic protocol of Java or confluent-kafka-python. That includes correct applications in C, Go or Rust, because no request shows a
  callback. So do groups of such clients whose present members have not committed yet. Each member's first commit writes one more record.

| Not built | Why |
| --- | --- |
| Fence such a member's producers even without an open transaction | Idle applications stop at every short outage, and a commit whose response was lost would be answered as fenced. It also misses the survivors: without a callback, librdkafka duplicates in any rebalance, as it did on Apache Kafka 4.4 when a third member joined. |
| After a marked rejoin, fail the producer's next commit unless it has an accepted TxnOffsetCommit | New state in the transaction's record, and librdkafka's stale transaction has one |

`RejoinFence.checkTransaction` stays, for the first transaction of a Java member that has also committed without one. If that transaction
names no offsets, or its client is librdkafka without a callback, it can [still be stale](first-transaction-after-eviction.md).
