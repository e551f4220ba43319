# After 1,024 partitions, a connection's resets were not audited

Found by an independent model tester.

**Symptom.** A client reset a group topic by topic. After a first topic of 1,024 partitions, the second had no event.

**Cause.** A partition that did not fit in the connection's history was skipped, so its commit counted as an advance.

**Fix.** A partition without a remembered offset counts as a reset.

**Tests.** `OffsetAuditTest#resetIsListedAfterMorePartitionsThanAConnectionRemembers`.

**Cost.** A consumer with over 1,024 manually assigned partitions causes an event with each commit.
