# An evicted Streams instance overwrote its successor's state

Script: `streams-counts-regress`. An independent model tester of clients found it. It is narrowed, and the case that remains is below.

After a 35 s cut, every key of the evicted instance's tasks was undercounted for good.

**Cause.** The instance did not know of its eviction, and its producer delivered old changelog records after the cut, behind the new owner's. Only its offset commit is fenced.

**Fix.** Members of a group whose protocol is `stream` are no longer evicted or refused. Their tasks move at the session timeout, as with Kafka, which has the same loss for a longer outage.

**Alternatives and limits.** Fencing the producer was examined in the source of Streams 4.4. `INVALID_PRODUCER_EPOCH` does become a `TaskMigratedException` (`RecordCollectorImpl.recordSendError`), but without transactions `TaskManager.handleLostAll` keeps the producer and its queue. A batch names no group, member or generation, and its timestamps are event times. So a broker sees the same for a queued record of the lost task as for a record of a task that the instance gets after rejoining. Accepting both loses state, and refusing both stops the instance for good. The only complete alternative is never to move the tasks of a silent member. `streams-long-outage-regresses` shows the loss after 45 s.

**Test.** `EvictionTest.streamsMemberKeepsItsTasksUntilItsSessionTimeout`. The script exits with 0 ("0 of 40 keys are undercounted, by 0 records"). With `--control` it exits with 0.

**Cost.** The tasks of a lost region wait for `session.timeout.ms`, 45 s by default, instead of 2 s, and those of a degraded region stay there. With a full disk they then produce nothing (`streams-stall-in-impaired-region`), which an independent model tester of this fix found; evicting that instance would bring the loss back.
