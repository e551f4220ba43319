# A failover fenced a restarted static member

Script: `static-member-fenced-at-failover`. An independent model tester of groups and connectors found it.

`poll` threw `FencedInstanceIdException`, although no other process had the id.

**Cause.** During a rebalance the library replaces a static member's id only in memory, so the next coordinator loaded the old one.

**Fix.** A join records the departure of the instance's stored id, and is answered after that has committed. A departure is kept as long as the stored group has the member. A removal by instance id is recorded too.

**Alternatives and limits.** The departure alone was not enough: two sweeps forgot it during a long rebalance.

**Test.** `EvictionTest.staticMemberThatRestartedDuringARebalanceSurvivesAFailover`. The script exits with 0 ("the restarted member has its partitions"). With `--control` it exits with 0.

**Cost.** A static member's join response waits for the shard's writes in flight.
