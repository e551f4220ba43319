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

## Open: the return

Script: `librdkafka-reordered-at-recovery`. The substitute returns the partitions as [after a restart](librdkafka-reordered-at-restart.md), but Apache Kafka has no such change after a degradation.

With two brokers per region, two runs reordered nothing: the client gets its metadata from the substitute, in order with the refusals. With three, and a pause of the substitute for 0.5 s at the return, 32 of 33,804 messages were reordered.

| Option, none built | Finding |
| --- | --- |
| The same fence at the substitute | It needs its other clients, so it must accept handshakes again while some client still has old metadata. |
| No leader for a while | A timer, which a client that does not refresh in that time misses. |
| No return for a key while it has a connection at a substitute | Safe by reading. One false verdict then leaves such producers at the substitute for as long as they run, and new processes of that key too. |
