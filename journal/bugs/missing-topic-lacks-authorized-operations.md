# Metadata omitted the authorized operations of a missing topic

Found by an independent model tester.

**Symptom.** `describe_topics` of kafka-python 2.3 raised `ValueError` for a topic that does not exist.

**Cause.** Only an existing topic got the field, and that library cannot decode its default, -2147483648.

**Fix.** Every named topic that the principal may describe gets it, as in Apache Kafka. A broker without a lease applies no ACL, so it reports no operation.

**Tests.** `TopicDescriptionTest#missingTopicHasAuthorizedOperations`, and a request in `differential.yaml`.

**Cost.** None.
