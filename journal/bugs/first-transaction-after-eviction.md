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

| Not built | Why |
| --- | --- |
| Evict no group that rejoins in the background | Every group of the consumer protocol, and most of librdkafka, would wait 45 s |
| Fence the transactional ids of the member's address | It would abort unrelated applications on a shared host or behind NAT |
| Answer the evicted member's heartbeats until its next commit has failed | It would process beside its successor after every outage, and an idle one would never rejoin |

## Why transactional groups of such clients still wait

Fencing the evicted member's producers would cover only that member. The eviction and the return also rebalance the survivors, whose clients give up
partitions in the background too. librdkafka without a callback then commits a stale batch in the new generation, as it did on Apache Kafka 4.4 when a
member joined. No request shows a callback, so a correct application cannot be told from that one.
