# MirrorMaker could not copy the settings of 2,000 topics

Found by an independent model tester, in the fix of [many-names-stall-broker](many-names-stall-broker.md).

**Symptom.** MirrorMaker's one IncrementalAlterConfigs request for all topics closed its connection, so no setting was ever copied.

**Cause.** The limit of 100,000 strings assumed about one per entry, but each topic has about 60.

**Fix.** The APIs that carry settings or ACLs have only the limit on fields, as in 0.3.0.

**Tests.** `RequestCostTest#settingsOfThousandsOfTopicsAreAnswered`.

**Cost.** A maximal request of these six APIs can still delay other clients: by up to 1.2 s with 200,000 entries, on busy cores.
