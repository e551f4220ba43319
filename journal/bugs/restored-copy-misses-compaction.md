# A restored backup served deleted keys of a topic that it took for uncompacted

Id: `restored-copy-misses-compaction`. Found by a model code review, and shown on real processes.

- **Showed as:** a broker's directory was copied, the topic became compacted, and a key was deleted. Started from that copy in an isolated region, the broker served the key's value, whose tombstone was gone.
- **Cause:** the [read lease](removed-replica-serves-deleted-keys.md) depended on the replica's own settings and state, which were as old as the backup.
- **Fix:** a replica in a directory that is known to be a copy needs the lease for every topic until it has caught up.
- **Test:** `ReplicaTrustTest.copiedDirectoryServesNoTopicBeforeItHasCaughtUp`. The run on real processes passes too.
- **Cost:** a lone backup is readable only after deleting its file `origin`, or after a single-copy recovery.
- **Remains:** a volume snapshot is not known to be a copy (`isolated-replica-misses-compaction`).

The remainder was fixed later, from feature level 2, by [leases and copies of a peer's metadata](../broker-leases.md).
