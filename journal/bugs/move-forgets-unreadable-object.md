# A move forgot that an object was unreadable

`GateScheduleTest` found it.

**Symptom.** The target adopted an object that the source had failed to read, and the region counted as a copy again.

**Cause.** Only the source knew, and the move did not ask it.

**Fix.** The swap waits until the source has verified or repaired its objects, unless it has failed or is degraded.

**Test.** `UnreadableObjectTest#moveWaitsForTheSourcesRepair`.

**Cost.** Such a move waits for about 30 s.
