# A broker exited if its free space rose as an eviction started

An independent model tester found it.

**Symptom.** `NoSuchElementException` in `SegmentEvictor.start`.

**Cause.** `isDue` and `start` each searched for a segment, and read the free space, which another loop sets. `ObjectUploader` had the same race, for a range that ends at a gap.

**Fix.** Both jobs end without progress if their search finds nothing. No other job reads the free space.

**Test.** `EvictionRaceTest`, whose free space changes at random with each read. Both of its tests threw that exception without the fix.

**Cost.** None.
