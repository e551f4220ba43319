# A restored disk served deleted keys

Script `restored-disk-serves-deleted-keys`, found by an independent model tester of storage.

- **Showed as:** a consumer of a broker that had been restored from a backup read up to 529 of 600 deleted keys.
- **Cause:** a joining replica discards the log on its disk when it learns of a tombstone mark, and served that log until then.
- **Fix:** a replica that is detached, or joining and not caught up with a leader, serves neither clients nor peers (`PartitionReplica.isTrusted`).
- **Rejected:** testing `hasInheritedLog`, which is true for every restarted voter.
- **Test:** `ReplicaTrustTest.inheritedLogServesNoDeletedKeyBeforeItIsReplacedByOneWithTheTopicsSegmentSize`.
- **Cost:** its reads cross regions until it has caught up.
