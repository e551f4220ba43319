# After an eviction, a mixed group never read added partitions

Found by an independent model tester. [The fix for its rejoin](evicted-member-cannot-rejoin-mixed-group.md) caused it, so no release had it.

- **Symptom:** the member of the consumer protocol was evicted and never returned. The classic member did not get a topic's new partitions.
- **Cause:** the group kept the consumer protocol, and so had no leader. The library notices a topic's change only at a join, or at a
  heartbeat of that protocol.
- **Fix:** after a change of a subscribed topic, and after a load, heartbeats of such a group get `REBALANCE_IN_PROGRESS` until a member joins.
- **Test:** `EvictionTest.classicSurvivorOfAMixedGroupGetsAddedPartitions`.
- **Cost:** a member of such a group rejoins at each change of its coordinator. The group is converted only at its next departure.
