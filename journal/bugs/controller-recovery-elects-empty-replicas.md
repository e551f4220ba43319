# `recover-controllers` replaced a partition's log with an empty one

Script `controller-recovery-elects-empty-replicas`, found by an independent model tester.

- **Showed as:** after a recovery from a copy that predated two moves, the two former replicas elected each other with empty logs, and the moves' targets deleted their copies. After three disk replacements, every copy was deleted.
- **Cause:** a broker applied the recovered image although its own was newer, so placements went back in time.
- **Fix (level 3):** the image records the position of its source. A broker with a newer copy gets no image, from a controller or a peer, until the leader has fetched that copy and merged its placements. Only a broker that has stored a move deletes or creates its replicas, so the merge always precedes the damage.
- **Conflicts:** the recovered placement stays if it has changed since, or if its own voters have a leader, because they may have acknowledged writes. To tell a later change, a recovery with unreachable brokers skips 2^20 generations. That also keeps it from reusing a replica's identity.
- **Not as suggested:** letting a replica without state join as a learner prevents the election, but still deletes the two current copies, and leaves the partition to a single-copy recovery.
- **Test:** `ControllerRecoveryTest.returningBrokersRestoreTheMovesThatTheRecoveryMissed`.
- **Cost:** such a broker registers a few seconds later. Topics that only it knows are still deleted, as the plan says.
