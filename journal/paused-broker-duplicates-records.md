# A paused broker's clients duplicated records, which Apache Kafka's do not

Script: `paused-broker-duplicates-records`. Six default librdkafka 2.0.2 producers write 600 records/s, and each broker of their region pauses once for 3 s. Stretchlog stored 30 of 13,860 records twice, and Apache Kafka 4.4 none of 16,200 (one run each, on an overloaded machine). Kafka reordered 12 records, which was not traced.

**Cause.** The other broker [moved the clients](silent-brokers.md) after about a second. They resent the batches that the paused broker had forwarded and not answered. Kafka keeps a silent leader for 9 s, so a short pause costs only time. A degraded broker lost its clients in the same way, and HAProxy closed their connections after 1.3 s.

**Invariant:** no broker makes a producer without idempotence abandon a connection to a broker that may still answer, until that one has been silent for as long as Kafka would wait.

## Options

| Option | Finding |
| --- | --- |
| Never move such producers | They wait 30 to 60 s for a broker that has lost power. |
| Deduplicate by content | It can drop an acknowledged record that equals an earlier one. |
| A router that keeps the client's connection | A hop for every request, and a router's own pause is the same choice again. |
| Hold their Metadata responses | Responses are in order, so it would stall their writes to the healthy broker too. |
| Pin them to the gateway under a lease | Chosen. They wait 10 to 12 s for a broker that has lost power; other clients' times are unchanged. |

## Design

- A gateway announces the key (address and client id) of a connection before its first such write. It renews one lease of 10 s at each neighbor every 250 ms.
- While the lease lasts, a neighbor refuses nothing to that client, starts no rebootstrap, and names the gateway in its Metadata.
- The gateway executes the queued writes after an absence of up to 9.25 s. Commits and admin requests on the same connection are still discarded. It also ignores the verdict that outlasts its pause by 5 s: a handover and the return would give librdkafka two chances to reorder.
- Keys are shared, so a connection's own requests decide first: one that has fetched or written with idempotence is never pinned, and one that has written without it always is. That also covers a first write that is still unread, and a client with two source addresses. The key decides only for connections that have sent nothing but Metadata. A client that it may have misdirected gets another refresh at the expiry.
- In a handover, the gateway stays listed but loses its partitions. Otherwise one idle process would pin all others of its key to a broker that disconnects them. The price is that librdkafka's periodic refresh can fall into the handover and reorder, as at a planned restart.
- A session that is closed, not timed out, counts as a handover. That is right for a crash, and safe for a broker with a stalled disk, which closes its sessions and lives on.
- A degraded gateway now retries a Java producer's failed batches for up to 10 s, because that client would resend them in reverse.
- [HAProxy](proxy-closes.md) cannot tell the kinds of clients apart, so it waits 10.2 s for all. Java and librdkafka are moved sooner by the protocol; other libraries wait about 10 s instead of 1.4 s.

## Simulation

The longest waits of `PinnedProducerTest`'s workload in simulated seconds, over four seeds of the first version.

| Fault | Without idempotence | With | Duplicated batches |
| --- | --- | --- | --- |
| Pause of 1.2, 3 and 8.9 s | 1.4, 3.2, 9.1 | 1.8 | 0 |
| Isolation for 4 s | 4.6 | 1.8 | 0 |
| Packet loss of 5 to 30% | 6.6 | 1.6 | 0 |
| Pause of 15 s | 11.5 | 1.8 | 0 to 2 |
| Crash | 0.4 | 0.4 | 0 to 2 |

## What failed

A loop that takes 14 ms per task, under 400 requests/s, answers no write at all, but its renewals still trickled out. Pinned producers waited up to 25.8 s in eight seeds. Treating a second pause as a degradation and limiting the handover to one lease gave 21.4 s, and no renewal in a handover 17.6 s. A late tick now renews nothing either, which took seed 0 from 15.7 to 11.9 s. Such a broker counts as silent, and its producers duplicate (70 batches in that seed).

## Later checks

Timings are from a busy machine.

- **Slow tasks.** With 19 ms per task (`--degraded 0`), a broker needed 4.5 s for its first response, and two stored batches were unanswered when the pinned producer left after 9.4 s. Moving it within the scenario's 3 s would abandon more stored batches, so that fault now has the lease's bound, and an idempotent librdkafka producer keeps the 3 s.
- **HAProxy.** Clients need up to 6 s after its close: @platformatic/kafka waited 12.6 and 15.6 s, which misses the 15 s, and Java 4.4 once 13.8 s. A close after 6.5 s kept the waits under 9.4 s, but the broker resumed within its 9 s and executed queued writes that the clients had resent, so it was reverted. [The final design](proxy-closes.md) traces that wait. For any other proxy, a resumed broker reads the socket's state, and discards the writes of a connection that is closed.
- **Reordering in a handover.** `librdkafka-reordered-at-handover` reordered 375 of 9,576 messages, with a refresh every 200 ms. The other brokers cannot tell a periodic refresh from one that follows a refusal; a fix needs the degraded broker to report each client's handover.
- **Two pauses.** An independent model tester paused a broker for 6 s twice, with 0.2 s between (`two-pauses-duplicate-records`). The one tick in between was late and renewed nothing, so the lease spanned both pauses. Ticks now come every 20 ms for a second after a pause; the last case of `PinnedProducerTest` fails without that. On a machine with a load average of 110 the script still failed in one of two runs, presumably because the sessions did not reopen in time.

## Two pauses without a renewal

Six producers, two pauses of 6 s, nine JVMs on two busy cores, one run each:

| Time between the pauses | 10 ms | 30 ms | 60 ms | 100 ms |
| --- | --- | --- | --- | --- |
| Duplicates that were sent before the first pause | 18 | 0 | 18 | 12 |
| Duplicates that were sent later | 0 | 0 | 0 | 0 |

On four idle cores, the session with the neighbor reopened 82 ms after SIGCONT, twice, and the first remote one after 155 and 170 ms. The broker needs the former for a renewal, and the latter for the results of its batches.

**A wrong guess.** The broker measures its absence by its own ticks, so it takes two such pauses for two short ones, and we expected it to store queued writes after its lease had expired. We built a clock that only an acknowledged renewal restarts. It changed nothing, in those runs (12, 0, 0 and 18) or for 18 intervals from 1 to 160 ms in the simulator, because a second pause starts a handover, which refuses librdkafka's queued writes. It was not committed. `RepeatedPauseTest` keeps that property.

**No server can decide the rest.** Gateway G forwards batch X, which has no producer id. X is committed, and G stops at time 0 without a response.

1. G has lost power.
2. G runs at times, but too briefly to deliver a message, and resumes after 12 s.

For 12 s, the client and all other nodes receive the same bytes in both histories. In the first, a write must succeed within 15 s, and a move takes up to 2 s in simulation and 6 s behind HAProxy, so they move the client at 10 s in both. It resends X. The new gateway cannot drop that batch, because there is a third history: G never read the client's X, and the committed one was an earlier, acknowledged batch with the same records. librdkafka also rebuilds its batches for a retry.

A longer lease, or a sign of life that needs less time than a renewal, only changes the two durations. Apache Kafka has the same limit at `broker.session.timeout.ms`, by its design; we did not run it.

## Overlapping pauses of two brokers

A model tester paused two brokers of a region for 7 s each, with an overlap of 0.3 s (`overlapping-pauses-duplicate-records`). Seven of seven runs duplicated or reordered records. The first broker resumed, read that the
second had closed their session, and took that for its exit. It also discarded a witness's newer copy of the pins.

**Invariant:** a broker draws no conclusion from a session that ended during its own absence. It marks those pins as stale, and any witness's copy replaces them. [Without a witness](bugs/overlapping-pauses-without-witness.md),
it starts their lease again.
