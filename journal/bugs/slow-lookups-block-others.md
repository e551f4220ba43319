# Four slow lookups by time blocked all others

Found by a model's reading of `LookupQueue`; no script.

- **Showed as:** in simulation, a lookup of one step waited until a `MAX_TIMESTAMP` bisection had ended.
- **Cause:** a bisection held one of the queue's four slots for about 40 searches, each of which can decompress a batch.
- **Fix:** each search takes its own turn.
- **Test:** `PartitionReadTest.lookupsOfManyStepsDoNotBlockAShortOne`.
- **Cost:** behind a long queue, a bisection waits once per step.
