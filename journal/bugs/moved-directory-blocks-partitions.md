# A copied directory stayed leaderless after a single-copy recovery

Scripts: `moved-directory-blocks-partitions`, and `copied-directory-waits-for-region` for what remains.

The recovery is fixed. The wait of a moved directory during a region's outage remains, and has no fix.

An independent model tester found it in the fix of `k1-restored-disk-votes.md`. With one region lost, a broker's directory was moved with `cp -a`. Its partitions stayed leaderless, even after `recover-from-single-copy` from that broker had succeeded.

**Cause.** A copied replica waits for every voter that the metadata names, and the recovery names a new voter in the lost region.

**Fix.** A forced configuration ends that wait, since the operator has accepted the loss. The log message and the documents name the override for a complete copy: delete the file `origin`.

**What remains.** A complete copy has the same bytes as a backup from the same moment, after which the original ran on. Only the operator or the unreachable voter can tell them apart, and voting on the second loses records.

**Test.** `RollbackTest.copiedSurvivorOfASingleCopyRecoveryDoesNotWaitForTheLostRegion`. The script's single-copy case passes with and without its trigger. No cost.
