# Retention stopped on three completely full disks

Script `full-disks-stop-retention`, first seen by an independent model tester of storage.

- **Showed as:** another file took the last byte of three brokers' disks, and the brokers restarted several times. Expired records then stayed.
- **Cause:** each start takes one of the preallocated WAL files. With none left, no vote or log start could be stored, and only a log start frees space.
- **Wrong guess:** that the reserve for metadata had fixed it. The case also passes without any fix while a preallocated file is left.
- **Fix:** the WAL has its own `SpaceReserve`, from which a write takes only its blocks. The disk counts as full until that is refilled, so no further batch is admitted.
- **Rejected:** sharing the metadata's reserve, which would leave nothing for deleting a topic. Deleting expired segments without a quorum: the regions would disagree on the log start, or a later commit would delete records by a setting that has been raised since.
- **Test:** `ExpirationTest.retentionFreesThreeDisksWithoutAFreeByte`, with four restarts.
- **Cost:** 8 MiB per node. The reserve is finite: about 2,000 small writes, or batches that were queued when the disk filled. After that, space must be freed or a topic deleted.
- **Related:** a full broker kept reporting a backfill of 0 bytes after retention had deleted the gap, because only the start of a transfer ended such a task. The periodic retry now does (`ReplicaTrustTest.backfillEndsOnAFullDiskOnceItsGapIsDeleted`).
