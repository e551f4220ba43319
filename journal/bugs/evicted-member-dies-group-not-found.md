# An evicted member died with GroupIdNotFoundException

Script: `evicted-member-dies-group-not-found`. An independent model tester of groups and connectors found it.

After a 5 s cut, `poll` of a consumer protocol member threw.

**Cause.** Its eviction made the group classic, or let it be deleted, and the library answers such a member with a fatal error.

**Fix.** A heartbeat other than a join, and a commit with an epoch, get `UNKNOWN_MEMBER_ID` instead, after which clients join again.

**Test.** `EvictionTest.evictedMemberRejoinsAGroupThatHasBecomeClassic`, `memberRejoinsAGroupThatWasDeletedDuringItsOutage`. The script exits with 0 ("after its region returned, the member in region c: assigned 3"). With `--control` it exits with 0.

**Cost.** None.
