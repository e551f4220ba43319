# Two abandoned copies elected a leader

Script `abandoned-copies-elect-leader`, found by an independent model tester. **Fixed while the survivor's broker is reachable.**

- **Showed as:** after a single-copy recovery, both old copies returned while no controller ran. They acknowledged writes that were deleted later, and the survivor crashed or took their history.
- **Cause:** the two are a majority of the old configuration, and only new metadata removed them. The forced term did not fence them, because the survivor tells its term to a stale leader and follows any higher one.
- **Fix:** a broker drops the Raft messages of a replica whose generation predates the partition's recovery and that is not the survivor. It answers with `abandoned_generation`, on which that replica stops for good and its broker forwards its clients. A starting replica asks every voter before it elects, so the answer arrives first.
- **Rejected:** deciding by the Raft configuration alone. A follower that is behind could then ignore a leader that it has not heard of, in any group. The metadata's `recoveryGeneration` affects only recovered partitions.
- **Test:** `AbandonedCopiesTest`, also with a survivor that lagged.
- **Cost:** one look-up in the metadata per Raft message, and one optional field.
- **Without the survivor:** see [abandoned-copies-without-survivor.md](abandoned-copies-without-survivor.md).
