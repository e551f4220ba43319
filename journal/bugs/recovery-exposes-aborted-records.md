# A single-copy recovery committed an aborted transaction

Script `recovery-exposes-aborted-records`, found by an independent model tester.

- **Showed as:** `read_committed` delivered a record whose abort had succeeded.
- **Cause:** the survivor had lost the abort marker, and a partition does not know the number of its open transaction. The pending commit marker of the producer's next transaction ended it.
- **Fix (level 3):** the recovery's command records the partition's end. A transaction that was open there takes no further batch. A commit marker commits it only if it is provably its own: it has the next number, or ends an epoch, which has one transaction. Any other aborts it.
- **Not as suggested:** aborting all open transactions at once would also drop commits whose markers are merely pending, which is the usual state after two regions fail together.
- **Tests:** `TransactionStateTest.commitAfterARecoveryExposesOnlyATransactionThatIsProvablyItsOwn`, and `simulator/run-seeds --recoveries`: without the command, seeds 16 and 54 of 80 fail.
- **Cost:** with the first transaction protocol, a pending commit is lost in a recovered partition that its producer's previous transaction did not write to.
