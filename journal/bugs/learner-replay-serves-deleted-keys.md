# A moved replica replayed deleted values

Id: `learner-replay-serves-deleted-keys`. Found by an independent model tester of storage.

- **Showed as:** a consumer of the new replica got 10 deleted values, whose tombstones were gone 8 s later.
- **Cause:** a quiet leader still had all entries in memory, so the learner replayed uncompacted batches. It discarded its log only at the first tombstone mark, although the later marks had not waited for it either.
- **Fix:** it discards its log at every mark that it applies before it has caught up, and backfills that range from the members.
- **Rejected:** discarding at every mark while it is a learner. Live marks wait for it, and each would restart the move.
- **Test:** `ReplicaTrustTest.learnerThatReplaysTwoTombstoneMarksServesNoDeletedKey`.
