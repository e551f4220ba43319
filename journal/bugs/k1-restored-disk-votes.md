# K1: a restored disk voted while its only witness was down

Fixed for a directory that is restored by copying files. For a snapshot of a volume no fix exists; the divergence is detected afterwards in some cases.

An independent model tester of replication showed it on real processes: ten offsets were acknowledged twice, and the regions then served different logs while status reported them in sync.

**Causes.** `ElectionGuard` stops waiting for a voter after 1.5 s, as a restart during an outage requires. `Follower` did not compare terms at or below its commit index, and the one check that fired stored nothing.

**Fix.** `DirectoryOrigin` records the inode number and birth time of an empty file. In a copy they differ, and the guard then has no timeout, except for a voter whose disk was replaced or that the metadata no longer names. The record is renewed once the node is registered and every replica has caught up. `restored-disks.md` had rejected this because it would disable a cluster that is copied as a whole; as a reason to wait for all voters, it does not.

A follower now compares every term that both sides know. On a conflict it stops, durably, keeps its data and is reported.

**What remains.** After a rollback of the volume, with every witness down, disk and messages equal those of a power loss at the time of the snapshot. Then the node must vote. The later detection needs [different terms](k1-volume-snapshot-votes.md). `system-tests/known-issues/k1-volume-snapshot-votes.py` shows the loss.

**Tests.** `RollbackTest.copiedDirectoryElectsNoLeaderUntilTheOnlyWitnessReturns` and `replicaWithAConflictingCommittedEntryStopsForGoodAndKeepsItsData`, `DirectoryOriginTest`, `ContradictionTest`. The script passes with and without its trigger.

**Cost.** After a directory was copied, also to a larger disk, its partitions cannot use it until both other regions are up. The same holds on a file system whose inode numbers change with each mount. A directory must have run on 0.2.1 before its backup is taken.
