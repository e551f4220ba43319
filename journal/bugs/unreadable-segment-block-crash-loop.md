# An unreadable block of an open segment stopped every start

A lead of an independent model tester, from reading. Reproduced on the simulated disk.

- **Cause:** the page cache reads a block before it changes a part of it. So an append or a merge fails at an unreadable block, the node stops, and the next start repeats that write.
- **Fix:** a failed write leaves the empty file `NAME.log.failed`. A start reads such a segment file, and if it is unreadable anywhere, seals it and drops its unmerged extents as a gap. Reads and the scrub cut out the bad block.
- **Rejected:** reading the last block of every open segment adds 15,000 random reads to each start. Acting on the marker without the read would turn a write error on all three replicas into a loss.
- **Test:** `ExtentTest.writeToAnUnreadableBlockStopsTheNodeOnlyOnce`.
- **Cost:** one stop remains.
