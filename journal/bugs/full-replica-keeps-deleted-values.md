# A full broker stays full after its keys are deleted

Script `full-replica-keeps-deleted-values`, found by an independent model tester of storage. Open.

- **Showed as:** after a tombstone for every key, another broker had 1 MiB, while the full one kept 191 MiB and stayed out of sync.
- **Cause:** the tombstones are a gap on the full follower. Backfill waits for space, and compaction indexes only below the gap.
- **Not built, backfill into the reserve:** the gap of a busy topic would use up the half that [compaction needs](full-disk-stops-compaction.md) to free the disk in the ordinary case. A limit on the gap's size only narrows.
- **Not built, indexing the gap at a peer:** the replica would remove values whose successors it lacks. As the only survivor, it would have lost those keys.
