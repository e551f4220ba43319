# A lagging region served a recreated topic's predecessor

Found by an independent model tester.

- **Symptom:** while one region's controller was paused, a topic was deleted and created again. That region returned the old records
  and offsets, and acknowledged offset commits that were then deleted with the old topic.
- **Cause:** the name was released once two regions had the deletion, which protects only writes.
- **Fix:** it is released only when `ChangeConfirmer` shows that every broker has the deletion or has lost its lease. A coordinator
  without its lease executes no offset request, and the gateway holds it as for a missing leader.
- **Tests:** `DeletedTopicTest.nameStaysReservedUntilALaggingBrokerHasLostItsLease`, `CommittedOffsetsTest.coordinatorWithoutItsLease...`.
- **Cost:** creating a deleted name again waits like a change of settings: for 5 s after a broker's failure, 61 s with failed brokers
  in two regions, and for a return or a decommissioning with failed brokers in all three.
