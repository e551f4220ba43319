# A log started after its state's end

Script `full-survivor-drops-writes`, found by an independent model tester of safety leads.

- **Showed as:** after a single-copy recovery from a broker whose disk had been full, writes got offset 100 in a log that started at 4,000, and were never stored.
- **Cause:** a full follower applied the log start of a snapshot that it deferred, to the log but not to the state that assigns offsets.
- **Fix:** that start is limited to the state's end, which frees the same space. A log that an earlier release left in that condition is empty, and is reopened once the replica has caught up with a leader. At a start that would be too early, since the state is still being replayed.
- **Test:** `ReplicaTrustTest.survivorWhoseDiskWasFullKeepsNewRecords`, also with such an older log. Its first three set-ups never deferred a snapshot: the follower needs unsynced batches after it has noticed that it is full.
- **Cost:** none.
