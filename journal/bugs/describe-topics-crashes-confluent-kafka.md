# `describe_topics` crashed confluent-kafka 2.3 for Python

Found by an independent model tester.

**Symptom.** The application's process ended with SIGSEGV on a healthy cluster.

**Cause.** The binding dereferences the null host of a replica that is not among the response's brokers; its source has the check from 2.4.0. The other regions' replicas are never listed.

**Fix.** For that binding's 2.3 releases, Metadata for named topics without automatic creation lists only the replicas that have an address. The binding's own version decides, because it can be linked with a newer librdkafka.

**Tests.** `TopicDescriptionTest#pythonBindingThatNeedsEveryHostGetsOnlyListedReplicas`.

**Cost.** That client sees one replica per partition there. `list_topics` for all topics still shows three.
