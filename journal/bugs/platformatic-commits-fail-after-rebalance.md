# Commits of @platformatic/kafka failed after a plain rebalance

Id: `platformatic-commits-fail-after-rebalance`. An independent model tester of the fixes found it. When a second member joined, 68 to 190 of the first one's 280 awaited commits failed with `POLICY_VIOLATION`. No release had it.

**Cause.** After a rebalance the client delivers and commits its buffered records, of revoked partitions too, so two members commit one partition. The coordinator took them for two connections of one client, and answered `NOT_COORDINATOR`. That started the 5 s in which [lower commits are refused](platformatic-resend-lowers-offset.md), and the stream merges a refused offset into each later commit.

**Fix.** An offset's origin has a hash of the member id. Another member's commit neither supersedes a connection nor fails the compare-and-set of a lower commit; the coordinator library fences former owners, as in Kafka. Equal hashes only cause the earlier behaviour. An error of the rebalance itself no longer starts the 5 s, because its resend is recognized by its offsets.

**Wrong guess.** Exempting another member from the order of connections was not enough: 305 and 378 commits still failed in two runs, through the compare-and-set.

**Test.** `CommitOrderTest.connectionOfOneMemberDoesNotSupersedeThatOfAnother` and the tests before and after it. The script had no rejection in three runs.

**Cost.** 5 bytes per stored offset. While both members commit a partition, its offset goes back and forth, as with Kafka.
