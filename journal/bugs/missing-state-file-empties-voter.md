# A missing `.state` file let a broker vote with an empty log

Script `missing-state-file-empties-voter`, found by an independent model tester.

- **Showed as:** without `purged-groups.state`, a broker deleted a recovered partition's log again, kept its disk id and voted. An acknowledged record was lost.
- **Cause:** only an existing file could fail its checksum. Nothing recorded which files should exist.
- **Fix:** the checkpoint file lists every `.state` file, before the first write of that file is reported durable. A missing one costs the disk id, as a corrupt one does. A start adds the files of an earlier release. That release preserves and ignores the keys, so they need no feature level.
- **Same mistake:** the list also covers `metadata-deltas.state`, without which a broker acted on an older image, and the controller's three files.
- **Test:** `DamageTest.detectsMissingSmallFile`.
- **Cost:** one checkpoint transaction per file name.
