# An eviction left a topic without a reader

Script: `eviction-leaves-topic-unread`. An independent model tester of safety leads found it.

After a 5 s pause of a broker, a topic was unread for 70 s.

**Cause.** Eviction and admission asked only whether the group had another member, not what it subscribed to.

**Fix.** Both use one test: a degraded or stalled member is kept out only if better members subscribe to all its topics. An unreachable one is still evicted for any better member, because it cannot commit and would hold up every rebalance.

**Alternatives and limits.** A first version evicted members that had only received their id, whose subscription is unknown, so a slow region could never add one. Ending the 65 s refusal when the broker answers again is not needed, since it now applies only while others read the topics.

**Test.** `EvictionTest.degradedRegionKeepsAndAddsTheOnlySubscribersOfATopic`, `silentBrokerDoesNotEvictTheOnlySubscriberOfATopic`. The script exits with 0 ("longest time without a record, in seconds: {'scans': 0.1, 'holds': 6.0}"). With `--control` it exits with 0.

**Cost.** A degraded or stalled member with one topic or regular expression of its own also keeps its partitions of shared topics.
