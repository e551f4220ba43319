# Segments of format 2 accepted another partition's batch for good

From an independent model's review of the documented limits. Reproduced on the simulated disk.

- **Cause:** only salted checksums reject intact bytes from another file. An older segment got a salt only if compression or compaction copied it, so an incompressible or small one never did.
- **Fix:** the background compressor copies every segment without a salt.
- **Test:** `MisdirectedWriteTest.rewritesIncompressibleFilesOfAnEarlierFormatWithASalt`.
- **Cost:** one paced rewrite of the incompressible data that 0.2.1 or earlier has written.
- **Remains:** bytes that were misplaced before the copy equal a valid file of that format, so the replica cannot detect them. With `storage.compression: none` nothing is copied.
