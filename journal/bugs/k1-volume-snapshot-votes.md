# After a volume's rollback, two histories shared a term

Script: `k1-volume-snapshot-votes`. The remainder of [an independent model tester's find](k1-restored-disk-votes.md), which has the proof that the vote, and so the loss, cannot be prevented. This is about what follows it.

- **Showed as:** regions served different records while status showed them in sync. In one run on real processes, 13 of 49 partitions detected the conflict, and the one with the lost record did not.
- **Cause:** Raft takes entries of equal index and term for equal. Both histories counted on from the snapshot's term.
- **Fix:** a candidate's term is its wall clock in milliseconds. If that is not above the current term, it adds a random number below 1,024. Raft needs only that terms grow, so no clock can make it unsafe, and earlier releases accept such terms. A forced recovery adds 2^44 instead of 10^6, which elections carry along.
- **Rejected:** random increments alone. The lost history would have the higher term in half the cases; its one replica would then win the election, and the two current ones stop.
- **Test:** `RollbackTest.onlyTheWitnessStopsIfBothHistoriesHaveHeldElections`. Two tests of `SlowDiskTest` counted elections by the difference of terms, and now count distinct terms.
- **Cost:** a term takes 6 bytes instead of 1 in each Raft message and WAL entry. Of two simultaneous candidates, the later one can depose the earlier.
- **Remains:** equal terms by chance, about 1 in 1,000 while a clock is behind the term. A witness that has not recorded a conflicting entry as committed truncates it, as any uncommitted entry: the regions then agree, and nothing reports that partition's loss.

Two leads of an independent model tester were tested later. Neither loses more than the vote does.

- **A fast clock** does give the lost history the higher term. Its witness then wins the election, and the replica of the later history stops, with its data. The witness has no quorum and acknowledges nothing, and a single-copy recovery from the stopped replica keeps the later records: `RollbackTest.laterHistoryStaysRecoverableIfTheLostOneHadAFastClock`.
- **Two controllers down and no reads** follows whenever the controller's volume was rolled back too, and the witness returns. On real processes, the rolled-back controller took a new disk id, the witness stopped as diverged, and all 49 partitions were leaderless for the same reason. The runbook's steps restored service with the later history in all regions. The README had mentioned only that the witness stops.
