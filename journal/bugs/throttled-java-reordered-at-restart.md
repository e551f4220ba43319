# A planned restart reordered a throttled Java producer without idempotence

Id: `throttled-java-reordered-at-restart`. An independent model tester of security and quotas found it. Three producers under a quota had 16 and 18 inversions after one `broker restart`.

**Cause.** The quota's pause held their pipelined requests beyond the drain, so the stop closed connections with batches in flight, which this client resends in reverse.

**Fix.** That of [throttled-acks0-lost-at-restart](throttled-acks0-lost-at-restart.md), which also has the cost. Its first version lifted the pause only for `acks=0`.

**Test.** `QuotaTest.drainingBrokerAnswersTheThrottledPipeline`.
