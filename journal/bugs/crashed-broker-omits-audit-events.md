# A broker's crash omitted acknowledged resets from the audit trail

Found by an independent model tester.

**Symptom.** An offset was reset while two controllers were down. After the broker was killed, the trail never got the event.

**Cause.** Waiting events were only in memory, and the response did not wait for them. A full queue also dropped new events, whoever had filled it.

**Fix.** The response waits until the controllers have committed the event. If that takes 0.5 s, the queue is written to the small file `audit-events` instead, and resent after a restart; `resendId` removes duplicates. The queue is a `BoundedEventQueue`. The file is a new format, so both start at feature level 3.

**Tests.** `AuditDurabilityTest`, in the simulator, and `OffsetAuditTest#resetIsAcknowledgedOnlyOnceItsEventIsDurable`.

**Cost.** An audited request takes a controller commit longer: a standalone consumer's first commit, but no commit of a member. Without a controller leader, the first takes 0.5 s more, and later ones a write of the file. Events are still lost with a broker's disk while no controller leads.

**Rejected.** Writing the file for every event, as the note proposed, puts a sync on each request, and loses the event with the disk also when the controllers are up.
