# One unreadable sector kept a broker from starting

Script `unreadable-sector-prevents-start`, found by an independent model tester.

- **Showed as:** an exit at every start, with only `Input/output error`.
- **Cause:** the scanner of all frame files read 1 MiB at a time, and passed a read error on. The errors of an open channel name no file.
- **Fix:** after a failed read it reads each sector, and an unreadable one fails its checksum. So `identity` and `last-boot` use their second copy. Every error of a file names it.
- **Not as suggested:** that alone would lose data silently. A read error covers a whole block, which can be a whole frame, so an unreadable sector where the next frame would start counts as damage. For the same reason a WAL file with an unreadable start cannot be known to be free.
- **Tests:** `DamageTest.unreadableWalBlockCostsTheDiskIdOnlyWhereItCanHideAFrame` and the three after it; `ChannelFileTest.errorOfAnOpenFileNamesIt`.
- **Cost:** those two cases cost the disk id even if the block was unused.
