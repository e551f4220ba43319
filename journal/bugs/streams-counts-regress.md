# An evicted Streams instance overwrote its successor's state

Script: `streams-counts-regress`. An independent model tester of clients found it. It is narrowed, and the case that remains is below.

After a 35 s cut, every key of the evicted instance's tasks was undercounted for good.

**Cause.** The instance did not know of its eviction, and its producer delivered old changelog records after the cut, behind the new owner's. Only its offset commit is fenced.

**Fix.** Members of a group whose protocol is `stream` are no longer evicted or refused. Their tasks move at the session timeout, as with Kafka, which has the same loss for a longer outage.

**Alternatives and limits.** Fencing the producer was examined in the source of Streams 4.4. `INVALID_PRODUCER_EPOCH` does become a `TaskMigratedException` (`RecordCollectorImpl.recordSendError`), but without transactions `TaskManager.handleLostAll` keeps the producer and its queue. A batch names no group, member or generation, and its timestamps are event times. So a broker sees the same for a queued record of the lost task as for a record of a task that the instance gets after rejoining. Accepting both loses state, and refusing both stops the instance for good. The only complete alternative is never to move the tasks of a silent member. `streams-long-outage-regresses` shows the loss after 45 s.

**Test.** `EvictionTest.streamsOrConnectMemberKeepsItsTasksUntilItsSessionTimeout`. The script exits with 0 ("0 of 40 keys are undercounted, by 0 records"). With `--control` it exits with 0.

**Cost.** The tasks of a lost region wait for `session.timeout.ms`, 45 s by default, instead of 2 s, and those of a degraded region stay there. With a full disk they then produce nothing (`streams-stall-in-impaired-region`), which an independent model tester of this fix found; evicting that instance would bring the loss back. A full broker could instead forward its region's writes, as a substitute does; that was not tried.

## Why eviction and correct counts exclude each other

Four ways to have both were checked against the source of Streams. The first was [built later](#failed-attempt-fencing-the-producer-until-its-member-joins).

- **Refuse the producer's writes from the eviction until the member joins again.** The client ids of a thread's consumer and producer have a common prefix, so a broker could pair them. This is right only if the producer's queue is empty at the join. `closeRunningTasksDirty` does call `StreamTask.flush`, but that runs `stateMgr.flushCache()` first, whose sends throw the stored refusal, and `recordCollector.flush()` is then skipped. `closeDirty` does not flush. So queued records of the lost task can follow the join, where they equal those of the new task.
- **Refuse them until the member's next commit**, which does prove a flush. The new tasks' writes are then refused too, each refusal loses the tasks before they commit, and the instance never works again.
- **Acknowledge and discard them until that commit, and fail it.** The counts would be right, but acknowledged records would not be stored.
- **Evict at a commit**, when the queue is empty. An instance in a cut-off or full region cannot flush, and so never commits.

So a broker must accept a write of the lost task, or refuse one of the new task, unless the task has not moved. Only `exactly_once_v2` replaces the producer, and it needs transactions. The first way would narrow `streams-long-outage-regresses` without closing it, at the price of a membership check on the produce path.

An independent model reviewer found a fifth way, so "exclude each other" holds only if the broker knows nothing of the client's settings. A broker could refuse the evicted instance's producer, and delay its JoinGroup until that producer's queue has expired. It would have to assume `delivery.timeout.ms`, which no request carries. This was not built.

## Failed attempt: fencing the producer until its member joins

The first way was built, because it alone needs no timeout and acknowledges only stored records. Before each Produce request with the client id `GROUP-UUID-StreamThread-N-producer`, the gateway asked the coordinator whether that thread's consumer was a member. If not, it answered `INVALID_PRODUCER_EPOCH`. Each row is one run of `streams-long-outage-regresses`, with default Streams settings. With 40,000 keys, a round of input was sent every 8 s.

| Build | Keys | Fault | Refused requests | Keys with too low a count |
| --- | --- | --- | --- | --- |
| With the check | 40 | Region cut off | 6 | 0 |
| With the check | 40,000 | Region cut off | 23 | 1,670 |
| With the check | 40,000 | Instance paused by SIGSTOP | 11 | 2,179 |
| With the check | 40,000 | Region cut off for 20 s (`--control`) | 0 | 0 |
| Without it | 40,000 | Region cut off | 0 | 20,000 |

So the script as it stands would have passed, with the loss still there. The cut-off instance's log shows the predicted order: "Error flushing cache of dirty task", "Closed dirty", the join, and then further retries of its producer.

It was not kept as a partial remedy, for three reasons that were not measured. Each request waits for a round trip to the coordinator, so a producer has one in flight. The group is guessed from the client id, so an application whose own `client.id` ends in a UUID would be refused for good, and one with any other would be unprotected. And the check is not atomic with the append.
