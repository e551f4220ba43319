# A replica with a new disk id discarded its compacted log at once

A lead of an independent model tester, from reading. Reproduced in simulation.

- **Cause:** a joining replica discards an inherited log once it applies a tombstone mark, on the assumption that no commit has counted on that copy. After a new disk id, one has, and the replay of its own WAL applied the mark. If the other copies had gaps or were lost, `mv identity.previous identity` brought back a voter without records.
- **Fix:** the log stays until a leader contacts the replica. The controller adds it only while the two other regions are in sync.
- **Test:** `ReplicaTrustTest.inheritedLogStaysUntilALeaderHasAddedItsReplica`.
- **Cost:** none. Such a replica served no reads before, either.
