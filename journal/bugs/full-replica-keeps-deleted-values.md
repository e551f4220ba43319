# A full broker stayed full after its keys were deleted

Script `full-replica-keeps-deleted-values`, found by an independent model tester of storage.

- **Showed as:** after a tombstone for every key, another broker had 1 MiB, while the full one kept 191 MiB and stayed out of sync.
- **Cause:** the tombstones are a gap on the full follower. Backfill waits for space, and compaction indexed only below the gap.
- **Fix:** the [pass of a full replica](gap-keeps-compacted-disk-full.md) reads its gaps from the other replicas, stores nothing, and indexes only their committed tombstones.
- **Why it loses nothing:** an earlier attempt rejected an index of the gap, because the only survivor would lack keys. That holds for updates. After a tombstone, the key's absence is a state that the partition has committed.
- **Tests:** `CompactionTest.fullFollowerRemovesTheValuesOfKeysThatWereDeletedInItsGap`, and `fullFollowerKeepsValuesWhoseSuccessorsItLacksAndRepeatsNoPass` for updates.
- **Cost:** a full broker receives the gaps of its compacted topics once more, paced as backfill. A pass reads for 5 s, or for 1 s per 100 MiB of its log. After a failed rewrite, the reads pause for a minute.
- **Not built, backfill into the reserve:** the gap of a busy topic would use up the half that [compaction needs](full-disk-stops-compaction.md).
- **Remains:** values that were replaced by smaller ones in the gap stay, as do files with more live records than fit into half of the reserve. A disk replacement copies the compacted log.
