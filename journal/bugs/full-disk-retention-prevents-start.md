# A broker could not start after retention on a completely full disk

Id: `full-disk-retention-prevents-start`. Found by an independent model tester of storage.

- **Showed as:** every start ended with "No space left to write checkpoint", although the reserve was unused.
- **Cause:** a full broker deletes expired files before it can record that. The next start recorded the missing files without the reserve.
- **Fix:** all writes of a recovery take space from the reserve: segment repairs, a new disk id, and the checkpoint file that replaces a damaged one. The last must fit in the reserve and the free WAL files.
- **Test:** `WalTest.repairsALostFileAtAStartWithoutAFreeByte`.
