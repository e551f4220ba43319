# Partitions on several event loops

## Problem

One event loop did all of a broker's work. Its profile at 30,000 messages/s gave 12.2 µs per message to Raft, apply and the logs,
3.1 µs to the peer sockets and 16.1 µs to clients (`several-cores.md` has the earlier attempts). Moving the clients away therefore
leaves a loop that is half busy at about 33,000 messages/s. The partitions themselves have to be spread over threads, with one
broker id, one WAL, and the same disk format and peer protocol.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where do the coordinators run? | On the core loop, which is also a group owner | A coordinator loop of its own. It isolates the sockets from joins, but the agent, the gateway for group requests and the coordinators use sessions and health synchronously. All would have needed a complete transport of their own, for 0.6 µs per message. |
| How do replica loops use the transport? | A read-only copy of the sessions, and calls that the core loop makes for them | A transport per loop, with the loop in the low bits of each call id and a maximum over the loops' interests. One `Rpc` and one `OnDemandSessions` on the core loop need neither. |
| What marks a session? | The identity of its link object, which travels with each list of messages | A counter per peer. It is the same test, plus a lookup. |
| Backfill | Windows and staged responses on the core loop; plans, writes and scrubbing per loop | Everything on one loop with an asynchronous log: the scheduler reads and writes the log in a dozen places. Everything per loop: each window would measure up to 1 ms of hand-offs against a target delay of 2 ms. |
| Who opens replicas? | One `ReplicaManager`, which sends slices and waits for all loops | One per loop, each with its own image. Leases, reports and purges would each have had to combine their states. |
| Which image does a replica loop read? | The newest, from a volatile field | A copy in order with its commands. The image already ran ahead of the replicas by slices, so every reader tolerates that. |
| Is the broker drained? | An atomic count of the groups that it leads | A numbered confirmation by every loop. The count is the same point-in-time test as before, and a permit's safety rests on the probes. |
| Compaction and producer states | One permit, queued on the core loop, and one fair share over the counts that each loop's last sweep published | A pass and an equal part per loop, as at first: four key indexes of 40 MB at once, and a hot partition evicted at a quarter of the limit. |
| Memory limits | Shared counters, read only by a loop above half of its share | Equal parts: one hot partition would get a fraction of the retained entries, and its follower a snapshot sooner. An exact sum: a cache miss per proposal. |

## Wrong guesses

- **The table can be fixed before recovery.** A new broker does not know the ids of the offsets topic, and a topic that is created
  while the cluster forms gets lower ones. A guess was meant to cost only isolation, but without a coordinator loop a shard on
  another loop cannot run. So the core loop owns all ids until an image names that topic, and keeps every id that has stored state.
- **A copy of the channel's writability is enough for peers' reads.** It would be up to a second old, and an overflowing channel
  ends the session. The core loop now makes that test when it sends the response.
- **A stalled loop's inbox is bounded by Raft's windows.** They bound each group, not their sum, and the core loop keeps reading
  where a saturated single loop did not. Ending the session at a limit would turn overload into elections, so the live channels
  stop being read instead.

## What the simulator found

The first 120 seeds with 0 to 3 loops per start violated no invariant because of the loops. They exposed two assumptions of the
simulator itself:

- Its log checker reads each batch from the tail cache as it is applied. A quarter of the simulated 16 KiB is smaller than a chunk
  with one large batch, so the simulated cache now grows with the number of loops.
- An accepted connection got its handler through the loop's inbox, which now has a delay, while its bytes did not.

Two schedules of `RollbackTest` failed on a replica loop, and with other seeds also without one. One assumes who wins an election. The other
allows 4 s for an election that takes 3.7 to 4.3 s with one loop and 3.7 to 4.6 s with a replica loop (24 seeds each): two waits of 1.5 s and up to two
random timeouts. All schedules now run on a replica loop, that one with the bound of this sum.

## Real processes

| Run | Result |
| --- | --- |
| `FaultSuiteTest`, `StockClientsTest`, `MonitoringTest` and `LagAndLoadTest`, with 2 replica and 2 client loops | Pass |
| The short promise check with 2 replica loops and assertions, on 4 of the 12 cores that it needs | Fails: 125 sends and one consumer timed out. No loss or wrong answer in 201,601 acknowledgements, and no failed assertion. There was no control run. |

In that check, three brokers took their clients 90 to 100 s after their start. The likely cause: the wait for leaders counted 150 polls
of 20 ms, and each poll had become a round trip to starved loops. It now has a deadline, and a test; the check was not repeated.

## Overload was judged a fault

With replica loops, a broker whose CPU was overloaded judged itself slow, and 18 leaderships moved in `NodeOverloadTest`. That test
throttled only the core loop. A second case, which throttles the replica loops, showed three more causes.

| Cause | Fix |
| --- | --- |
| The surge detector counted sent bytes once a probe had confirmed them. They lag by the link's queue, so the surge showed later than the 450 ms that a verdict takes. One loop won that race narrowly. | It counts them when they are sent, which is when they cost CPU time. |
| A late replica loop counted toward the verdict, but not as the delay that starts a surge. | It counts for both. |
| An unanswered ping was sampled at every tick, so one pause of 200 ms looked like four, and moved leaderships. | A ping is one sample, when it is answered, less the core loop's own lateness. |
| An inbox could hold 1/32 of the heap, which is seconds of work. The ping waits behind it, so a busy loop looked stalled. | Reading stops at 256 KiB once an inbox is 30 ms behind. The queue then stands in the sockets, as with one loop. |

**Wrong model:** the first throttle paused a loop once per millisecond. A simulated loop empties its inbox in no time, so the pauses grew to
seconds. It now pauses after the task that exhausts its time.

The core loop's case passed with 4 of 4 seeds. The replica loops' case passes with 5 of 6. In the other, the usual throughput had absorbed the 250 ms of
surge before the first delay.

`DegradationTest` once had a wait of 3,012 ms against a bound of 3,000, with replica loops but no client loops. The slow broker was judged
degraded after 0.7 s, and the Java client left it 2.2 s later. That is the known issue of slow tasks, which one loop shows with other seeds.

## Rate

One run of `harness/capacity.py` at `2db31f2e`, with 3 client and 3 replica loops, G1, tmpfs, peer TLS and 8 cores per broker. Each step
measured only 3 s, and that commit did not yet count a replica loop's delay toward health, so these figures are a first indication.

| Messages/s | 40,000 | 70,000 | 100,000 | 133,000 |
| --- | --- | --- | --- | --- |
| Acknowledgement p99 | 78 ms | 106 ms | 115 ms | 176 ms |
| The same for four brokers in one JVM | 76 ms | 82 ms | 94 ms | 134 ms |

One loop had 215 to 248 ms at 40,000. At 133,000 the checker passed, without an election, at 107 µs per message. A broker's replica
loops then took 1.32 cores, its client loops 1.36, its core loop 0.60 and the collector 0.64. No loop was saturated, so the p99 misses
its target of 100 ms for another reason, perhaps the hand-offs or the collector. The gain of replica loops alone was not measured.

## Rules in 0.3.0

### Assignment of groups

`LoopTable` gives the core loop the ids up to the last one of `__consumer_offsets`, and hashes the others. A broker that starts with
groups on its disk but without stored metadata keeps those groups on the core loop until its next start.

One partition never uses more than one replica loop.

### Hand-offs

All traffic between the core loop and one replica loop passes one `LoopBridge`, so each direction has one order.

| Direction | Messages | Bound |
| --- | --- | --- |
| To a replica loop | Decoded peer messages, session events, health snapshots, ticks, commands of the agent, peers' reads | Above 1/32 of the heap in all inboxes, or 256 KiB while one is 30 ms behind, no `LIVE` connection is read until half is handled |
| To the core loop | Peer messages, calls to other brokers, answers | Raft messages count toward the outbox budget from the moment they are sent |

| Invariant | Mechanism |
| --- | --- |
| No message enters a later session | A loop sends on the session that it last saw connected. The core loop drops messages of any other. |
| A peer's position is durable no later than its message's effects | The core loop submits the position to the WAL before it routes the frame. |
| A header's position covers the acknowledgements behind it | The core loop reads the WAL's durable position when it encodes the frame. |
| A permit's evidence is newer than the session events before its probe | Probes follow those events on the bridge, and each loop answers from its own copy of the sessions. |
| A metadata version counts as applied only when every loop has applied it | `ReplicaManager` sends a slice of changes, and waits for all loops. Leases, reports and the confirmation of retention settings use that state. |
| Nothing is sent or handled after a rollback of the disk is detected | The core loop stops the links at once; the replica loops stop later. |

### Node-wide limits

| Limit | Rule |
| --- | --- |
| Pending proposals; uncommitted, unreported, retained and pinned entries | One loop may use all of it. A loop below half of an equal share is never limited, so the sum stays below 1.5 times the limit. |
| Disk reads, filters of archived producers, backfill buffers, scrub rate, election sweeps, leadership transfers | Divided equally among the replica loops |
| Producer states | The partitions of all loops share the limit. |
| Compaction | One pass at a time; the loops take turns. |
