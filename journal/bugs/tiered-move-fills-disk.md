# Rebalancing filled a disk in a region without a bucket

An independent model tester found it.

**Symptom.** Six partitions of 110 MiB were counted as 3 MB each, and filled a new broker.

**Cause.** Only leaders were measured, and a leader with a bucket had evicted all but the tail. With one broker per region nothing was measured, so the first move after `broker add` was not checked either.

**Fix.** The survey asks every replica, also with one broker per region, and a move counts the size in its own region.

**Test.** `TieredMoveSpaceTest`.

**Cost.** The survey, every 15 s, has three entries per partition instead of one.
