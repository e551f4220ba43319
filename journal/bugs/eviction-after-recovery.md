# Members were evicted after their region had recovered

A model's suspect from reading [the check of the logs' ends](eviction-skips-after-commit-above-end.md), which caused it. Shown in simulation only.

- **Symptom:** with lookups of 7 s, a cut of 3 s evicted healthy members after its end. So did a broker's pause of 4 s with lookups of 4 s.
- **Cause:** the members were chosen before the lookups, and evicted after them.
- **Fix:** they are chosen again: by their rank, their successors, their gateway's silence, and whether the coordinator has regained its session with the silent broker.
- **Tests:** `StartOffsetsTest.regionThatRecoversDuringTheLookupsKeepsItsMembers` and `EvictionTest.brokerThatResumesDuringTheLookupsKeepsItsMembers`.
- **Cost:** one more pass over the group's members per eviction.
- **Remains:** the coordinator cannot see the return of a broker that was silent for its own region only.
- **Refuted:** that a check of over 5 s makes KafkaJS rejoin. This one holds no OffsetFetch, and changes no generation, which the first test asserts.
  Only the check after an eviction does, [for a partition without any reachable replica](offline-partition-stalls-group.md).
