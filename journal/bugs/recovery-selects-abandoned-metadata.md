# A recovery of the controllers chose an abandoned history

Script: `recovery-selects-abandoned-metadata`. An independent model tester of the operator's tools suspected it, and a model code review found the trigger.

- **Showed as:** a restore of the whole cluster missed a broker, which started for a later `recover-controllers`. The plan said that all brokers were reachable, and the recovery deleted a topic that had been created since the restore.
- **Cause:** it chose the highest version, but versions order only the copies of one history.
- **Fix:** each controller asks its brokers for their positions. The plan, the execution and the leader's load refuse a copy from which any of them has diverged.
- **Wrong guess:** comparing history ids. A restore keeps that id; only the branch differs.
- **Test:** `ControllerRecoveryTest.refusesToChooseBetweenARestoredAndAnAbandonedHistory`.
- **Cost:** one more call to each broker. The operator must stop the brokers of one history.
