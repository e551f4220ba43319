# A merge hid the damage that it found

Script `merge-hides-missing-extents`, found by an independent model tester.

- **Showed as:** after an extent file was deleted, the segments lacked its records, but the replicas counted as in sync and the gate permitted a wipe elsewhere.
- **Cause:** the merge wrote zeros for an extent that it could not read, and left the discovery to the next read or scrub.
- **Fix:** it reads twice, and reports the extents that are missing, truncated or unreadable. Their blocks become gaps, durably, before the extents are forgotten. Any other read error stops the node and keeps the extent.
- **Wrong guess:** that alone failed the script, with 15 records missing. The repair of the first gap appended to the deleted file, which recreated it with a hole, and the other merges read zeros. An extent that starts with zeros now counts as lost too.
- **Test:** `ExtentTest.mergeTurnsTheExtentsThatItCannotReadIntoGaps`.
- **Cost:** none without damage.
