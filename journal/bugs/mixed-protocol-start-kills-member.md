# A member died when it joined a classic group that was forming

Script: `mixed-protocol-start-kills-member`. An independent model tester of groups and connectors found it.

`poll` of a consumer protocol member threw `UnknownServerException`.

**Cause.** The library converts the group by its selected protocol, which it lacks before the first rebalance ends, and which a new member need not support during a later one.

**Fix.** Such a join gets `COORDINATOR_LOAD_IN_PROGRESS` while the classic group prepares a rebalance.

**Alternatives and limits.** Catching the exception was rejected: the library has by then failed the classic members' joins, and would do so at each retry.

**Test.** `EvictionTest.consumerProtocolMemberWaitsForAClassicGroupThatIsForming`. The script exits with 0 ("the consumer protocol member: assigned 3"). With `--control` it exits with 0.

**Cost.** The first consumer protocol member waits for a classic rebalance in progress.
