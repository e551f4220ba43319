# Decommissions ignored the space, and a move stayed on a full target

An independent model tester found it.

**Symptom.** Moves stayed in `copying` at 0 MB/s, and their target stayed full.

**Cause.** A decommission only preferred brokers with space, a new controller leader took all sizes for 0, and nothing cancelled a move.

**Fix.** A decommission waits for a target with space, except for a tiered partition whose target has a healthy bucket: there the size is only an upper bound. A new leader measures at once, and starts no move before that. A move whose target is full is cancelled, which deletes its copy.

**Test.** `MoveDiskSpaceTest#decommissionWaitsForSpace` and `#moveIsCancelledIfItsTargetRunsOutOfSpace`.

**Cost.** A target that fills for another reason also loses its partial copies. A move waits up to 1.4 s after a change of the leader. A rebuild on a new disk and the first move after a recovery are never cancelled, because nothing could replace them.
