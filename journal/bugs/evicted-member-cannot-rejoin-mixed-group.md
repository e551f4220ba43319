# An evicted member of the consumer protocol could not rejoin its mixed group

Found by an independent model tester.

- **Symptom:** after an isolation of 5 s, the member never read again. The group's other member was librdkafka with `cooperative-sticky`.
- **Cause:** evicting the last member of the consumer protocol converted the group to the classic one. The library refuses the reverse
  conversion if an assignment has user data.
- **Fix:** a shard converts no group to the classic protocol while it has an evicted member that has not been replaced, for one to two
  minutes at most. Forbidding it for good, the tester's proposal, would differ from Apache Kafka without any fault: a rollback to
  classic members would keep the broker's assignor.
- **Wrong guess:** withholding the conversion was not enough, and left the evicted member's partitions unread. The library assigns
  only at a join, or at a heartbeat of the consumer protocol. So a classic member's heartbeat gets `REBALANCE_IN_PROGRESS` while its
  group has only such members and an outdated assignment. That is a second commit; revert both or neither.
- **Test:** `EvictionTest.evictedMemberRejoinsAMixedGroupWhoseClassicAssignorHasUserData`, which replaces the case without user data.
- **Cost:** a group whose last member of the consumer protocol leaves in that time is converted only at its next departure. One that
  is converted later in a long outage refuses the member, as Apache Kafka's does after the session timeout.
