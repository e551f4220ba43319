# A long client id unloaded an offsets shard

Script: `long-client-id-unloads-shard`. An independent model tester of safety leads found it.

Each heartbeat with 11,000 invalid bytes as its client id unloaded the shard, and its other groups received nothing.

**Cause.** The id grew beyond the record format's 32,767 bytes, and any failed serialization discarded the coordinator.

**Fix.** The coordinator checks the encoded client id and instance id before the library runs. Any other string that cannot be serialized, such as a topic name inside a classic member's metadata, refuses that write or request only.

**Alternatives and limits.** The test of the second case showed that the library never answers a classic join to a consumer protocol group whose write is refused; `joinGroup` now does.

**Test.** `GroupRequestLimitsTest.idsThatCannotBeStoredAreRefusedWithoutUnloadingTheShard`, `subscriptionThatCannotBeStoredIsRefusedWithoutUnloadingTheShard`. The script exits with 0. With `--control` it exits with 0.

**Cost.** None for ids of up to 32,730 bytes.
