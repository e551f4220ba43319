# A write error could be lost before its fsync

K7, found by a model's reading of the code. No run has shown it: three injected write errors all stopped the node, and an eviction was not forced, before or after the fix.

- **Cause:** a segment was written, closed, and synced later through a new descriptor. Linux keeps a write-back error in the cached inode, and may evict an inode that no descriptor uses. The fsync then succeeds, and the checkpoint releases the WAL.
- **Fix:** `UnsyncedFiles` keeps the first descriptor that wrote a file open, and the sync uses it. That covers segments, merges and index files.
- **Test:** `UnsyncedFilesTest` checks the process's descriptors, not a real write error.
- **Cost:** up to 1,024 descriptors. Beyond that, a file is synced when it is closed.
