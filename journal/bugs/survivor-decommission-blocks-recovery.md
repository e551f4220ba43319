# Decommissioning the survivor kept recovered partitions leaderless

Id: `survivor-decommission-blocks-recovery`. Found by an independent model tester of recovery. A remainder of [single-copy-empty-regions](single-copy-empty-regions.md).

- **Showed as:** the survivor was decommissioned after its recovery, and the other brokers then started on empty disks. All 51 partitions stayed leaderless until a second recovery.
- **Cause:** only the first move after a recovery may replace a voter by force. The survivor's own move took that generation, and its cancellation needs a leader.
- **Fix:** `RepairPlanner` starts no such move while neither new voter's broker is up. It could not have advanced then.
- **Rejected:** forcing in later moves too. After a cancelled move, a survivor's log can look like one that never had a leader, and forcing would discard records without consent.
- **Test:** `SingleCopyRecoveryTest.survivorMayBeDecommissionedBeforeTheOtherBrokersStartOnEmptyDisks`. The tester's script passes with and without its trigger.
- **Cost:** none known.
- **Same mistake:** `move start` and a Kafka reassignment of the survivor's replica took the first move too. They are now refused in that state, which the same test covers.
