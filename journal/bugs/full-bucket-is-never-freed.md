# A bucket at its quota kept its expired objects

Script `full-bucket-is-never-freed`, found by an independent model tester of object storage.

- **Showed as:** after a broker's restart, a bucket that refused PUT deleted nothing in 160 s, so uploads never resumed (2 of 2 runs). A controller election had the same effect.
- **Cause:** a process deleted only once the owner record had its registration and branch, so that the original of a copy could contest it. That needs a PUT.
- **Fix:** from feature level 3, [every copy begins with a recorded start of the whole cluster](undetected-copy-deletes-objects.md). Metadata that descends from the record without such a start belongs to the run that wrote the record. If the write fails, that proof replaces it.
- **Why it loses nothing:** every other condition stays: the first minute, the refreshed metadata, the new read of the record, and the hold. A topic still gets objects only once the record has it. A record from below level 3 proves nothing, because a copy could raise its level after its start, so the record has a new line, which 0.3.0 never sees.
- **Tests:** `FullBucketTest`, and `FullStorageScheduleTest`. The latter failed in 6 of 12 seeds with the first version of the fix: after a second restart, deletions and evictions still waited for a record with the partition, which only uploads need.
- **Cost:** none measured; it adds no request.
- **Rejected, a reserve object,** which the tester suggested: it frees nothing if the quota was lowered or is enforced late, and the script's bucket would still refuse.
- **Remains:** after a start of the whole cluster, or below level 3, the bucket must accept one write. Such a start equals a copy's, and its release is stored in the bucket. `FullBucketTest.knownIssueStartOfTheWholeClusterNeedsAWriteBeforeItsRelease` shows that. Deleting without the write would let a copy delete its original's objects. A release in the metadata would work, but needs a new record and admin request, and was not built.
