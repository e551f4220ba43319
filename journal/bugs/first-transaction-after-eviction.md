# The first transaction after an eviction duplicated its input

A suspect of [an earlier fix](evicted-member-commits-its-positions.md), found by reading. It is narrowed, and open.

- **Symptom:** a group had committed only without transactions, so it was evicted. The batch that spanned a cut of 8 s got the member's first
  transaction. With librdkafka (`evicted-librdkafka-member-commits --mixed`) an offset went from 40 to 21, and one input had two outputs. With Java's
  consumer protocol (`first-transaction-after-eviction`) 10 had.
- **Cause:** the client rejoined in the background. librdkafka's offsets had the new generation, and Java's transaction named none.
- **Fix, for librdkafka:** `RejoinFence` refuses such a member's first TxnOffsetCommit if it lowers a committed offset or raises none. That input has
  been processed, so the refusal makes no application skip a fresh batch.
- **Test:** `RejoinFenceTest.otherMemberCommitsNoFirstTransactionOfItsSuccessorsInput`.
- **Cost:** for 5 minutes after its return, that member cannot make its first transaction a deliberate rewind.
- **Open:** a transaction without offsets equals that of a producer without a consumer, and its id has never named the group. One with offsets equals
  a fresh one until the successor has committed as much.

It was listed as a case that no server can decide. An independent model tester refuted that: the eviction and the heartbeat's error, at which the client
clears its assignment, are this server's choices, and Apache Kafka passes. Every known remedy has a cost, so it is an open trade-off.

## Built and dropped: revoke first, fence afterwards

The tester's proposal, for Java's consumer protocol. An evicted member's heartbeat got no error, its old epoch and an empty assignment, and
`UNKNOWN_MEMBER_ID` only once it reported no partitions. Its commits were refused as before. Java 4.2.2, 4.3.0 and 4.4.0 revoke only inside `poll()`
(`AbstractMembershipManager.maybeReconcile`), so the stale transaction still names its offsets. 4.0.2, 4.1.2 and 4.2.0 would revoke in the background.

One run each, with Java 4.4 and a cut of 8 s:

| Application | Without the rule | With it |
| --- | --- | --- |
| The script's, without a rebalance listener | Duplicates | The transaction is refused; no duplicate |
| Commits in `onPartitionsRevoked`, and discards its offsets in `onPartitionsLost`, as the Javadoc advises | `onPartitionsLost`, no exception, and a partition again 1.8 s later | `onPartitionsRevoked` 10 s after its successor's assignment. Each `poll()` threw `CommitFailedException`, 297 times, and it had not rejoined when the run ended 37 s later |

Fencing at the first refused commit would end that loop, but not the first exception. Worse, `ConsumerRebalanceListener` promises that
`onPartitionsRevoked` precedes the next owner's `onPartitionsAssigned`, so an application that saves state there would overwrite its successor's. The rule
helps only applications without a listener, and harms those with one, in every eviction. No heartbeat shows a listener before the member is fenced.

## Not built

| Option | Cost |
| --- | --- |
| Evict no group that rejoins in the background | It decides every case, but every group of the consumer protocol, and most of librdkafka, would wait 45 s |
| Refuse a marked member's first TxnOffsetCommit always | It misses transactions without offsets, and an application that does not rewind after an abort would skip a fresh batch |
| Abort the first transaction without a group of each transactional id of the member's principal and region | It would abort unrelated producers, and needs state across shards |
| Fence the transactional ids of the member's address | It would abort unrelated applications on a shared host or behind NAT |
| Answer the evicted member's heartbeats until its next commit has failed | It would process beside its successor after every outage, and an idle one would never rejoin |

## Why transactional groups of such clients still wait

Fencing the evicted member's producers would cover only that member. The eviction and the return also rebalance the survivors, whose clients give up
partitions in the background too. librdkafka without a callback then commits a stale batch in the new generation, as it did on Apache Kafka 4.4 when a
member joined. No request shows a callback, so a correct application cannot be told from that one.
