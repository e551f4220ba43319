# An evicted Streams thread committed its punctuator's output

Found by an independent model tester.

- **Symptom:** after a region's outage of 20 s, an `exactly_once_v2` application had emitted that region's timers twice.
- **Cause:** a member's transactional id was known only from its TxnOffsetCommit, and a thread without input sends none. It was evicted
  without a fence. So was a thread whose producer had been initialized again since its last offsets.
- **Fix:** `StreamsProducers` derives the id from the group id, the subscription's process id and the client id's thread number. The
  derivation must reproduce another member's recorded id; otherwise the group waits for its session timeout. A Streams fence now
  applies to any instance of the id.
- **Tests:** `TransactionalOffsetsTest.streamsThreadIsFencedWithoutOffsetsOfItsCurrentProducer` and the next.
  `evictionDoesNotFenceANewInstanceOfTheProducer` required the second mistake, and now runs with a group other than Streams.
- **Cost:** a Streams process that is restarted elsewhere with its state directory before its predecessor's eviction is fenced once,
  and recovers as from any migration of its tasks.
