# Without controllers, a returning broker revokes the partitions of other regions' consumers

Id: `stale-coordinator-revokes-partitions`. An independent model tester found this variant of [stale-broker-denies-topic](stale-broker-denies-topic.md).

**Showed as.** A topic is created while broker 1 is down, all controllers stop, and broker 1 starts. About 14 s later, 3 of 9 groups with `group.protocol=consumer` in another region got an empty assignment, without an error.

**Cause.** The broker takes back the leadership of its offsets shards, and `CoordinatorHost.load` gives the coordinator library its stored metadata. The library takes the missing topic for deleted. `MetadataFreshness` selects only gateways. By reading, added partitions and recreated topics are affected too.

**Rejected by reasoning.** None was built.

- A stale broker loads no coordinator. It still leads the shard, so the groups of all other topics would stop too.
- It transfers the leadership. `LeaderBalancer` returns that to the preferred leader, and each turn interrupts the shard's groups.
- It refuses only the heartbeats of affected groups. Their sessions then expire.

**Left to try.** `LeaderBalancer` ranks a stale broker below the others for offsets shards. Both the old and the new leader must apply that, so the comparison of `MetadataFreshness` has to move into the replication module.

This was fixed later, from feature level 2, by [leases and copies of a peer's metadata](../broker-leases.md).
