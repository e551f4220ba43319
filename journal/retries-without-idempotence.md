# Retries without idempotence

## Problem

`dense` with `enable.idempotence=false` failed the checker: 154 duplicates and 8,771 reordered messages
after a cut, 194 and 156 after a kill. The guess was that the dark region's own producers caused them, and
that no server could help it.

The first half was right. With each anomaly attributed to its producer, a 20 s cut of the old servers at
1,500 messages/s gave 9 duplicates and 3,141 reordered messages, all from the isolated region. The second
half was wrong for cuts, where the gateway lives and has seen every attempt.

## Causes

| Cause | Fix |
| --- | --- |
| The survivors commit a batch, but its gateway never hears of it and fails it after 2 s. The client retries. | The gateway finds out the outcome after the heal, and answers an exact copy with the stored offset. |
| The Java client puts each failed batch at the *front* of its queue, so up to five come back reversed. Our fence ended after 200 ms, and the client's backoff grows to 1 s. | The gateway remembers the order of first arrival, and holds a retry until its predecessors are back. |
| The brokers of a region notice the cut and the heal at different times. In between, all clients were sent to the brokers that seemed connected. | A broker counts as cut off only after it has differed from the others for 2 s. Found by reading; not measured alone. |
| After a kill, the first broker to start advertised itself for all partitions, and then handed them over with `NOT_LEADER_OR_FOLLOWER`. The client reversed its batches again, for a gateway that had never seen them. | For 10 s, or 20 s if they are running, that broker advertises the other brokers for their own partitions. |

## Finding out the outcome

| Option | Finding |
| --- | --- |
| Never fail a batch | The client reconnects after 30 s, and an isolated region must refuse quickly. |
| Deduplicate by content in the replicated state | It would cover kills too, but cannot tell a retry from an equal batch that follows an acknowledgement, so it would drop acknowledged data. |
| Watch the local log | A snapshot may skip the entry, and a gateway without a replica has no log. |
| Resend the failed batch after the heal | A batch that the client gave up long ago would appear behind its later writes. |
| **Send a no-op under the failed batch's sequence** | Chosen. The origin table applies exactly one of the two and returns that one's result. |

Only the last was built. A copy is recognized by its SHA-256, on the same connection, once, and only
while the client has sent no newer batch. If it is really a new message with the same bytes and
timestamps, the history equals one in which the failed batch was not stored.

## What failed

- **Waiting for starting brokers that have a session.** The first broker served 0.3 s before it had any
  session in its region: 570 reordered messages.
- **Waiting 5 s for them.** On separate machines one broker served 8 s after the first: 35,216.
- **Forgetting a missing predecessor after 8 s.** `dense` on saturated client machines still had 106
  reordered messages after a cut. Backoffs have jitter, and other partitions fill the pipeline while one
  batch still waits, so lining up five batches can take five rounds. The next attempt, 8 rounds and
  a fence of 2.2 s for a client that sends copies, failed too: see below.

- **Timing out held requests 100 ms apart**, so that each response lets one more request in. Batches
  missed a fourth round 38 and 48 times with it, and 39 and 34 times without. Not kept.

## The second series of failures

Of 18 `dense` runs on separate machines, one cut reordered 3 messages and one kill 36,866. Their data was
gone, so we reproduced each kind on nine local brokers and five cores, with 15 stock producers. One run each.

| Scenario | Reordered before | After |
| --- | --- | --- |
| A 25 s cut at 3,000 messages/s; the client process is stopped for 0.2 to 0.6 s at a time | 167, and 4 duplicates | 0 |
| A killed region returns with a backlog, and one broker's WAL writes take 400 ms for 6 s | 2,975 | 0 |
| A rolling restart at 4,000 messages/s | 181 | 0 |

On `2f7023e` each scenario passed three more times, with three seeds.

The second fits the failed kill: 36,866 is half of one broker's share of the backlog, and that broker had
started 7.8 s late, so its machine was slow. It is the likely cause, not a proven one. The limit of 8
rounds was not reproduced; a unit test shows the throttling that replaces luck there.

Wrong guesses, each of which passed on the old servers: brokers that start 5 s apart, a broker that is
paused for 1 s during the backlog, and clients that return with a map from the middle of the kill (the
4.x client discards its metadata when all brokers are down). Two clusters on the five cores made a kill
last 10 s, which excused up to 1,201 reorderings; those runs say nothing.

| Cause | Fix |
| --- | --- |
| A fence ended 200 ms after the error, which a starved client had not read yet. | The Java client has at most five requests in flight, so the fifth after a failure proves that it has read it. |
| Backoffs have jitter, so five retries lined up only by luck. Each missed round was about seven times rarer, and the limit was 8. | A missed round throttles the client for its longest backoff. Then every failed batch is due, and its next five requests carry them all. |
| A batch behind a head that fails at once may not be resent for the whole outage, and was forgotten after 30 s. Found by reading. | 120 s, the client's delivery timeout |
| `NOT_LEADER_OR_FOLLOWER` reversed the batches in flight, for a gateway that had never seen them. | This client never gets that error. `ProducerHandover` empties its pipeline and closes the connection. |
| A metadata refresh moves a partition while batches are in flight at the old gateway. Found by reading. | `OvertakingGuard` asks the region's other brokers before a connection's first write to a partition. |

The fixes were measured together. Options for the last two rows that were not built:

| Option | Why not |
| --- | --- |
| Keep the failed batches' bytes, and append them when any retry arrives | Up to 5 MB per connection, and it writes a batch that the client was told was not written. |
| Hold a Metadata response until the connection's writes are stored | The writes can be on another connection. |
| A fixed delay at the new gateway | The old one's queue can be seconds long in a backlog. |
| Wait for all of the client's earlier requests, not only those with the partition | A new producer's requests would wait for each other, one commit at a time. |
| Wait inside the Produce window | Two gateways' windows could fill with requests that wait for each other. |

## Acknowledgements while isolated

Two of the 18 runs counted 2 and 74 messages as sent and acknowledged in a cut, with the cut and the
sends timed on different machines. We made 30 cuts of 0.4 s on one clock at 4,500 messages/s, with
millisecond buckets. The last message that was acknowledged before the heal had been sent 35 to 81 ms
*before* the cut. 64 acknowledgements arrived after a cut, at most 11 ms after it, for such messages. So a
client clock that is ahead by about 50 ms gives the symptom, and 74 messages are 15 ms of a region's traffic.
The offset of those machines was not measured. The checker's send buckets were 100 ms, which could hide a
real violation right after a cut; they are now 10 ms.

## What remains

A killed gateway takes its memory along; `docs/clients.md` has the argument that no server can repair the
resent batches. The checker excuses exactly the messages that were outstanding then, and prints their
number. It would also excuse one copy that a *server* made of such a message; the `retries=0` producer of
the promise check and the simulator's `NO_DUPLICATES` cover that.

A gateway change while the producer has *failed* batches still reorders them. The promise check showed it:
86 messages, when a broker finished its restart during a 5 s cut of its region. A fix must move the fence,
and the unknown outcomes that only the old gateway can resolve, to the new gateway. We did not build that.
Clients that rebuild their batches get no deduplication.

## Retrying at the gateway instead

The fence above left two violations. A retry waited up to 8 rounds, 12 s, for a predecessor that another gateway had
stored, and a gateway change with failed batches reordered them. It also did nothing for librdkafka, whose default has no
idempotence: with 961 ms links, 30 messages were duplicated and 1,914 reordered.

All of it guessed what a client does after an error. "Never fail a batch", rejected in the first table, needs no guess.
The gateway has the bytes and their order, and can learn each outcome, so `GatewayRetries` retries until the request's own
timeout and starts no later request meanwhile. Kafka also blocks a connection while a Produce waits. The same run then had
no duplicate, and 181 messages reordered by a gateway change of 340 ms.

| Part | Verdict |
| --- | --- |
| The no-op that finds out an outcome | Kept. It now answers the original request. |
| Recognizing retries by digest or timestamp, holding them, throttled rounds, the 200 ms guard | Deleted, five classes. Each had a timer after which it assumed. |
| `ProducerHandover` | Kept, without its wait for failed batches |
| `OvertakingGuard`, now `WriteOrderBarrier` | Kept. Without it a metadata refresh could reorder writes that never failed, which Kafka does not do. |
| `SequenceErrorFilter` | Kept; it concerns idempotent producers. |

**The cost:** the fence kept a Java producer in order through a cut of up to 120 s. Now it is `request.timeout.ms`, 30 s,
after which the client reconnects and reverses its five requests, as on Kafka. Keeping the batches across connections would
restore that, but means recognizing retries again. `harness/region_loss.py` cuts for 45 s, so it raises that timeout.
