# A move removed the second copy of acknowledged records from the group

An independent model tester found it.

**Symptom.** The target and one voter crashed just before the swap, and returned to snapshots. With the leader's region down, no broker served the records in their gap, although the source had them.

**Cause.** Acknowledgements on top of snapshots committed the joint configuration, and the leader left it at once. The source kept its files, but only members serve backfill and reads of gaps.

**Fix.** The leader leaves a joint configuration only when a quorum of the new voters is gap-free up to it. Only the leader's behavior changes, so it needs no feature level.

**Test.** `MembershipTest#outgoingVoterStaysUntilTwoNewVotersHoldTheEarlierEntries`. `RandomizedFaultTest` expected the joint configuration to end without any backfill; its healing now fills the gaps first.

**Cost.** After such crashes, writes need both quorums until the backfill ends.

**Rejected.** Reading from a removed replica: the tombstone horizon relies on only members being sources.
