# The last check passed beside a full disk

Reproducer: `confirm-with-degraded-peer`. Found by an independent model tester of gate and moves.

**Symptom.** A peer's disk filled after the grant. The confirmation succeeded, and the stop halted writes.

**Cause.** Only waiting permits looked at health, and a full replica is in sync until the next write.

**Fix.** The check that all states share blocks on a remaining voter with a full disk, unless the stopping node's is full too. Status does not count such a voter for `canBeLost`.

**Rejected, without building it.** Reporting a full replica as out of sync would keep its own permit from ending, and two full brokers would block each other's repair.

**Tests.** `RemainingQuorumTest#lastCheckFailsOnceAPeersDiskIsFull`.

**Measured.** With the fix, the reproducer passed 1 of 1, and its control passed 1 of 1.

**Cost.** The flag comes with heartbeats, so a disk that fills in the last moment before the check is an ordinary failure.
