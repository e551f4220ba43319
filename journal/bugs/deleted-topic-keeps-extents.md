# A deleted topic kept its space in shared extent files

Script: `deleted-topic-keeps-extents`. Found by an independent model tester of storage.

- **Showed as:** with 15 MiB free, deleting a topic of 6,000 partitions left 452 MiB of extent files for 0.6 MB of another topic's records, and the broker stayed full.
- **Cause:** a shared file is deleted with its last extent, and `ExtentMerger` started no merge below half of `minFreeBytes`.
- **Fix:** merges also run if all live extents, plus a block per file, fit into half of the free space. They then complete, and free every shared file.
- **Test:** `ExtentTest.deletedLogsFreeTheirSharedFilesWithLessThanHalfOfTheReserve`.
- **Rejected:** running any single merge that fits. Merges of live data could take the WAL's last space without freeing a file. So with more live extents than that, the operator must still free space or delete more.
