# Recreating a topic stopped idempotent librdkafka producers

Script: `recreated-topic-kills-librdkafka`. Found by an independent model tester of outages.

7 to 13 of 48 producers stopped with a fatal `UNKNOWN_PRODUCER_ID`.

**Cause.** A batch failed on the deleted topic, and its successor reached the new one. The masking of sequence errors was keyed by the Raft group, and never saw a refusal for an unknown topic.

**Fix.** One table, keyed by the request's topic, sees every failure. librdkafka never gets that error once batches can resume. It is part of [one rule](librdkafka-first-batch-lost.md).

**Tests.** `SequenceErrorTest.successorOfABatchForADeletedTopicIsRetriedInTheNewTopic`. In the script 0 of 48 stop.
