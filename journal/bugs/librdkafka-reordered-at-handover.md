# A refresh during a degraded broker's handover reordered librdkafka

Script: `librdkafka-reordered-at-handover`, which reordered 375 of 9,576 messages with a refresh every 200 ms.

**Cause.** The other brokers named the new gateway as soon as the degraded one began its handover. Without idempotence, librdkafka moves a partition without waiting for its requests, so newer batches overtook those that the old gateway still had to store or refuse.

**Invariant:** Metadata takes a partition from a degraded broker only once librdkafka without idempotence has no connection to it on which it can send a batch, and cannot get one.

## Options

| Option | Finding |
| --- | --- |
| Never hand such producers over | Not built. They would wait for as long as a disk is full or packets are lost, against a bound of 3 s. |
| Refuse writes at the old gateway, and report that | The refused batch is still in flight when the client moves the partition. |
| Report each client's handover | Processes share a key. One that has moved would be sent back while another holds the key. |
| Name no leader during the handover | The client joins the new gateway without passing through the old broker's thread, which may still be queueing its retries. |
| Disconnect all, refuse new handshakes, then report | Chosen. |

## Design

- The degraded broker publishes `DISCONNECTING`, in which all brokers still name it to pinned librdkafka clients. Java clients move as before, behind their write barrier.
- `ProducerFence` ends each librdkafka connection that is pinned or has not shown its kind, after the started requests, and waits for the client's close. Then the broker publishes `HANDING_OVER`. The lease of 10 s bounds that wait.
- It closes new connections at ApiVersions. librdkafka sends no batch before that response, and refreshes its metadata after the failure (`rd_kafka_broker_fail`). Refusing only known keys would miss an idle producer with old metadata.
- A closed session can be an exit or a timeout at the other side. For librdkafka it counts as an exit only if no update follows within 1 s, and never during `DISCONNECTING`.

## Costs and limits

- librdkafka cannot bootstrap at a degraded broker that has a substitute, as if that were down.
- After a crash, librdkafka without idempotence waits for that second and its next refresh.

## The return

Script: `librdkafka-reordered-at-recovery`. The substitute returned the partitions as [after a restart](librdkafka-reordered-at-restart.md), but Apache Kafka has no such change after a degradation.

With two brokers per region, two runs reordered nothing: the client gets its metadata from the substitute, in order with the refusals. With three, and a pause of the substitute for 0.5 s at the return, 32 of 33,804 messages were reordered.

| Option | Finding |
| --- | --- |
| The same fence at the substitute | It needs its other clients, so it must accept handshakes again while some client still has old metadata. |
| No leader for a while | A timer, which a client that does not refresh in that time misses. |
| No return for a key while it has a connection at a substitute | Chosen. One false verdict then leaves such producers at the substitute for as long as they run, and new processes of that key too. |

**Invariant:** a recovery moves no partition of librdkafka without idempotence while the connection is open on which that producer learned of a substitute, or wrote to one.

- On such a connection, `SubstitutePins` announces a key derived from the client's key and the degraded broker's id, and withdraws it at the close. It uses the existing `PinUpdate` and its lease.
- While a broker of the region holds that key, Metadata selects that client's gateways without the recovered broker, and the substitutes do not redirect it.
- A connection that has fetched or written with idempotence gets the usual Metadata, but is not redirected either. Its client may also refresh on a connection of unknown kind, and would be sent back and refused without end.
- A restarting broker is not degraded, so it takes its clients back as before.

The first version held the key only from a write during the degradation. It had two gaps, which `ProducerPinTest` now covers: a producer whose first write to the substitute follows the recovery, and a later producer with the same key, which was moved when the first one ended. `SubstitutePinTest` checks the gateways in the simulator.

**Cost.** Each degradation takes such producers from one broker for as long as they run. Their writes are forwarded, and their share of the load moves to the other brokers. Neither was measured.

### What no server can decide

Broker D has recovered. A client asks broker B for Metadata on a new connection, and then sends batch Y to the leader that it gets.

1. It has just started.
2. It learned of substitute S during the degradation, and has had no connection since on which it wrote. It has just sent batch X to S, and the network delays X.

Until X arrives, no open connection shows a difference. To keep the order in the second history, B must name S in both, so no client of that address and id could ever use D again. That includes consumers, whose Metadata requests are the same, and whose reads at S cross the WAN. If B names D, Y is stored first, and [X can only follow it](librdkafka-reordered-at-restart.md#no-broker-can-decide-it).

Two producers with one key, of which one has kept its metadata from before the degradation and writes to D, send equal Metadata requests too. Any answer moves one of them.

## The argument was partly refuted

An independent tester showed that the connection on which a broker named the substitute is usually still open, so a server can decide that case (`idle-librdkafka-reordered-at-recovery`, 2 of 2 runs).
[Tentative keys](idle-librdkafka-reordered-at-recovery.md) fix it.
