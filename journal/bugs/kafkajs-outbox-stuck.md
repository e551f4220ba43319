# KafkaJS failed every send that repeated a failed send's records

Ids: `kafkajs-outbox-stuck`, `kafkajs-extended-resend-stuck`. Found by two independent model testers of producers, as a remainder of [this stall](kafkajs-stuck-after-failed-send.md).

- **Showed as:** an application kept the records of a failed send that was stored, and sent them again with newer ones. All 20 later sends of 12 producers failed with OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Cause:** `SequenceConflicts` refused a batch that starts with the stored records, because sarama regroups its retries in that way. KafkaJS then rolls its sequence back, so each later send was such a batch.
- **Fix:** in the source of both clients that error ends a send, and only KafkaJS uses its sequence again. So a producer that repeats a refused sequence on the same connection is making a new send (`SequenceRefusals`), which is stored whole under a successor id.
- **Rejected, by reasoning:** storing only the records after the common prefix. The batch would have no single base offset, and a resend of part of the prefix leaves the next sequence inside a stored batch. Recognizing KafkaJS by its Produce version, which other libraries share.
- **Tests:** `SequenceReuseTest.resendAfterASequenceErrorIsStored` fails without the fix. `regroupedRetryOnAnotherConnectionIsNotStoredAgain` covers a lost refusal. In the tester's script all six producers recover.
- **Cost:** one more send fails on each connection. Records that the application sends again are stored again; idempotence covers only the client's own retries.
