# A disk replacement never ended beside a full disk

An independent model tester found it.

**Symptom.** With producers retrying, all moves stayed in `swapping`, and most partitions accepted no write.

**Cause.** The leader tested voters by node id, so the lost voter counted as connected once the learner on its new disk was a member. It accepted records, and withheld them from the full voter, which it needed for the configuration entries behind them.

**Fix.** A voter counts only if the connected process has its disk. The note missed a second cause: writes resume after the swap, so the full voter falls behind, and the end of the move waited for it. A rebuild, which deletes no copy, now ends without a degraded voter.

**Test.** `RepairProgressTest#fullDisksAreReplacedWhileProducersRetry`, with two and with three full regions.

**Cost.** None.
