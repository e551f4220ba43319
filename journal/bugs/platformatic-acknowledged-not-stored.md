# @platformatic/kafka got success for records that were never stored

Script: `platformatic-acknowledged-not-stored`. Found by an independent model tester of idempotence.

With overlapping sends and an isolation, 267 of 10,826 acknowledged records were missing.

**Cause.** One send's failure clears the client's sequences, and a waiting send reuses one under the old producer id. The partition returned the earlier batch's offset.

**Fix.** The gateway compares the records before it acknowledges, [as for KafkaJS](kafkajs-acknowledged-not-stored.md), with the same tests and cost. In the script no acknowledged record is missing.
