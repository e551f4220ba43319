# A missing last WAL file looked like the end of the WAL

Found by checking every file of the data directory after `missing-state-file-empties-voter`. The manual listed it as a limit.

- **Showed as:** without its newest WAL file, a node kept its disk id, although it had lost acknowledged entries. Only a reachable peer could show that. A WAL file with a damaged inode ended every start.
- **Fix:** the file `wal-files` lists the pool. A name is added before its file gets a frame, and removed before its deletion. A listed file that is missing or cannot be opened costs the disk id.
- **Why not in the checkpoint file:** the WAL's thread would wait behind that file's compaction, and a full disk could not delete WAL files. The list is dropped when it cannot be written. It names its boot, so an earlier release, which ignores it, leaves no false alarm.
- **The other files:** without `identity` a node refuses to start; without `checkpoint` it takes a new disk id. Missing segments and extents become gaps, and a missing index is replaced by its summary. The reserves are recreated. `origin`, `last-boot` and `cluster-binding` are evidence of a restore, and hold no state of a replica.
- **Test:** `DamageTest.detectsLossOfTheLastWalFile`.
- **Cost:** two more syncs when the pool grows or shrinks, and none when a file is reused. A missing free file costs the disk id too.
