# A damaged inode stopped its broker at every read

Script `damaged-inode-crash-loop`, found by an independent model tester of safety leads.

- **Showed as:** `Structure needs cleaning` on one segment file, and an exit after each start.
- **Cause:** of the errors of `open`, only a missing file counted as damage.
- **Fix:** EIO, EUCLEAN and EBADMSG count too, for segments and extents; Java exposes only their text. Other errors stay fatal. Such a file cannot be deleted either, so it is left, and no new file takes its name.
- **Same mistake:** a write to such a file stops the node, as it must, but the next start would have replayed that write. Recovery now opens each file that can still be written, and turns a damaged one into a gap.
- **Tests:** `PartitionLogTest.replacesFileThatCannotBeOpenedOrDeleted` and `writesToNoDamagedFileAfterAStart`; `ChannelFileTest.recognizesADamagedInode`.
- **Cost:** one `open` per unsealed segment at a start.
