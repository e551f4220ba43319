# Client loops

## Problem

One event loop did all of a broker's work. In a profile at 30,000 messages/s, clients took 16.1 of its
32 µs per message: sockets, parsing, validation and, above all, assembling Fetch responses.
`kafka.network_threads` moved only the sockets, and gained 15% of rate for 27% more CPU
([several-cores.md](several-cores.md)). [docs/threading.md](../docs/threading.md) describes the result.

## What runs on a client loop

| Option | Verdict |
| --- | --- |
| Connections stay on the core loop, and only Produce and Fetch hop | Two more hand-offs per request, and ordering, flushing and the window stay on the busy loop. |
| Only Produce and Fetch on the client loop | Failover keeps one connection's state across Produce, Fetch, ApiVersions and Metadata. It would have needed locks on the hot path. |
| All of a client's connections on one loop, so that nothing is shared | The client id arrives after the TLS handshake, and an address alone puts a proxy's clients on one loop. |
| Every handler on the client loop | The group and admin handlers call the controller and the shards synchronously; each call would need a proxy. |
| **The handshake, Metadata, Produce and Fetch; relay the rest** | Chosen. One relay serves every other API unchanged, including those added later. Five small maps span connections, and got locks. |

A relayed request starts later than it would on one loop, which broke two rules. It must not start after
an absence of the broker, or after an earlier handler has closed the connection. The relay checks both
again on the core loop.

## The order of appends

`GatewayRetries` assumed that it sees a failure before the connection's next append. With a queue between
them, a successor can be stored while the refusal travels back.

The first design answered each such successor with an error, which moved the fence again. That is safe,
but if a round trip exceeds the 50 ms backoff, two retries can fence each other forever. It needed a
second rule, with a count of appends in flight per partition on the hot path.

Both sides can compute the set of successors without a message: those that arrive after the failure, and
were sent before it was processed. So the owner drops them silently, and the client loop fails them
right behind the predecessor. The fence never moves, and `GatewayRetries` sees what replication already
promised: a batch fails together with its successors. `AppendOrderTest` runs 300 seeds with delays of up to 80 ms.

## Metadata

The plan was to install an image on every loop before acknowledging it. That makes the agent wait for client
loops, and one stuck loop would block every change of an ACL. Instead a loop pulls the pending changes
when it has read a request: one load of an empty queue.

- Treating a pending image as a lapse of the lease looked simpler. But the lease is checked several times per
  request, so each change of the metadata would have refused some writes.
- The lease must be read before the queue is drained. In the other order, a renewal can vouch for an image
  that the loop has not got.
- A waiting Fetch reads records that are newer than its request, so it pulls again after reading.

## Views

A replica publishes an immutable view, and the memory tail is read without a lock. The tail needed no fence
per append: a reader stops at the end offset of its view, which was published after those batches.

Two mistakes were found by tests:

- A reader whose next chunk was evicted returned a prefix with the whole range's next offset. A stress test on
  real threads found it, and it is a miss now.
- The replica was told of a change of "caught up" only if it differed between two flushes. A leader can be lost
  and found within one flush, after a view has been published in between. The `PUBLISHED_VIEW` invariant found it in 1
  of 120 seeds.

The Lincheck test of the subscriber mask passed with a planted race until the replica was stored in a static field.

Whether the disk is full is polled, so that flag of a view can be 250 ms late.

## The Produce window

A lock around the window would have let client loops into `WindowSizer` and the congestion monitor, which
read much of the core loop's state. Asking the core loop for each request would have limited a connection to one request per round
trip. So the core loop publishes the open bytes, a client loop admits within them and reports
afterwards, and only a full window costs a round trip. A turn then covers up to 64 KiB of queued requests.

## A stalled loop

A broker whose client loop is stuck still sent heartbeats and answered probes, so nobody would have moved its clients. A
client loop that outlives a stuck core loop is as bad: it would name its broker as a gateway from old health.
Both now look like a pause of the process, for which the failover and the pins were designed and tested.

The first version only stopped counting a stall as presence for the pins. It kept renewing their lease, so pinned
producers waited for 19.5 s of a 20 s stall in the simulator. The tick now waits for the stall to end.

## Measurements

`workloads/capacity.properties` (5,000 partitions, light clients, peer TLS) on an idle 32-core machine, with 8 cores per
broker and the data on tmpfs. No replica loops. Three alternating runs each, with steps of only 6 s; all passed the checker.

| Offered messages/s | p99 without client loops, ms | p99 with three, ms | Server CPU without, µs per message | With three |
| --- | --- | --- | --- | --- |
| 10,000 | 91, 75, 69 | 59, 62, 62 | 399, 295, 323 | 395, 473, 436 |
| 20,000 | 154, 84, 107 | 56, 60, 59 | 196, 168, 172 | 218, 272, 258 |
| 30,000 | 253, 148, 164 | 63, 79, 66 | 178, 117, 124 | 168, 191, 183 |
| 40,000 | 387, 243, 222 | 63, 119, 67 | 117, 96, 95 | 140, 156, 151 |
| 55,000 | 3,490, 338, 514 | 77, 108, 116 | 89, 77, 75 | 117, 131, 126 |

The highest step with a p99 under 100 ms was 10,000, 20,000 and 10,000 without client loops, and 55,000, 30,000 and
40,000 with three. At 55,000 the core loop took 0.9 cores and no client loop more than 0.37, so the replicas are the next
limit, and two loops would probably do. The CPU per message rises by about a half, because each loop wakes up every
millisecond, and a saturated loop batches more.

## The default

It was 0 at first, for two failures. The promise check had timeouts with two client loops, but on four of the twelve cores that it needs.
And `GatewayChangeTest` saw one duplicate of kafka-python behind the load balancer.

That duplicate had nothing to do with the loops. The run's data directory had both copies, with their creation times:

| Second | Event |
| --- | --- |
| 43.89 | HAProxy closes the connections to the paused broker. The producer reconnects, and reaches a backup. |
| 46.96 | The broker resumes. It has no peer session until 47.43, so it cannot store anything. |
| 47.214 | The record is sent, and the backup stores it. |
| 47.318 | HAProxy marks the broker up, and closes the backup's connection before the response. |
| 47.429 | The application sends the record again. |

[proxy-closes.md](proxy-closes.md) has the fix, and [several-cores.md](several-cores.md#defaults) the present default.

## Rules in 0.3.0

### Produce

A client loop validates a batch and sends it to the partition's owner, in one queue per pair of loops.

- If a batch fails with a retriable error, its connection's later batches for that partition may be in
  the queue. The owner drops them, and the client loop fails them too, so none overtakes the retry.
- The owner refuses a batch that has waited through an absence of the broker, unless it has `acks=0`.
- While the Produce window is open, a client loop admits requests itself. Otherwise a connection queues on
  the core loop for turns of up to 64 KiB, or of one larger request.
