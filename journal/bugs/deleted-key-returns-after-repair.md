# Compaction progress outlived a repair

Script `deleted-key-returns-after-repair`, found by an independent model tester of storage.

- **Showed as:** a replica repaired a block from a less compacted one and restarted. It then served 18 of 100 deleted keys for good.
- **Cause:** the repair lowered the compacted offset only in memory. The restart restored the higher value, so a later pass removed the tombstones without indexing them.
- **Fix:** the progress is no longer stored. Storing it with the log would need a new record, and would not correct values that are already wrong.
- **Test:** `ReplicaTrustTest.valueThatARepairRestoresIsRemovedAlsoAfterARestart`.
- **Cost:** after a restart, one pass over each compacted partition that has records outside its head. A replica that has already lost such tombstones must be rebuilt.
