# The age metric missed an orphan

Found by an independent model tester.

- **Symptom:** an orphaned transaction blocked `read_committed` consumers, and no broker exported its age, so the alert could not fire.
- **Cause:** the metric read only the coordinators' records, which lack an orphan by definition.
- **Fix:** each partition's leader adds the transactions that its sweep has seen twice. Their age counts from the first sweep.
- **Test:** `OrphanTest.leaderReportsTheAgeOfATransactionThatNoCoordinatorKnows`.
- **Cost:** a topic's sample can outlast its transaction by 10 s.
