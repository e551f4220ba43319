# Large batches on saturated links exhaust a small heap

Script: `large-batches-exhaust-heap`. Found by a model's load runs for [another suspicion](large-batch-slow-after-latency-rise.md). **Fixed.**

- **Showed as:** with records of up to 8 MiB, links of 20 Mbit/s, isolations and heaps of 768 MiB, two brokers exited with `OutOfMemoryError`. One did so 20 times, within seconds of each start, until the run ended; no partition was leaderless then. An earlier run that never returned to sync kept no logs.
- **The script:** one broker exited twice. With records of a hundredth of the size it passed, and so it did with the 2 GiB that `docs/deployment.md` asks for. Each was run once.
- **Cause:** a checkpoint holds all unapplied entries of a group in one value, and copied it at each layer: the value, the transaction, the frame, the map of live values, and twice more if the file was compacted. A heap dump from the script failed in `CheckpointFile.rewrite`. The Raft logs held 99 MiB, half of their limit, and such copies 334 MiB.
- **The crash at each start:** a checkpoint follows each recovery, with the same entries. The script did not show it, but the storage classes alone did: with 192 MiB of entries and a heap of 768 MiB, the commit after recovery failed in both runs.
- **Fix:** a checkpoint value shares the entries' payloads, frames are written through a buffer of 2 MiB, and recovery parses without intermediate copies. The format is unchanged; the old and the new code each read the other's file.
- **Test:** `CheckpointMemoryTest`. Without the fix, writing 32 MiB of entries allocated 195 MiB, and recovering them 161 MiB; it allows 16 and 80. The script passed three times, and so did the recovery of 192 MiB.
- **Not shown, and unchanged:** the limits of pending proposals (a quarter of the heap), uncommitted entries (a quarter, sampled once a second), outboxes (three eighths), retained entries and the tail cache (an eighth each) are separate, although they partly count the same arrays. Nothing bounds their sum below the heap. A group's checkpointed entries also stay in memory until its next checkpoint, and a leader appends a resent proposal again.
