# A drain beside a slow disk duplicated librdkafka's records

Script: `librdkafka-duplicates-during-drain`. A [long run](../promise-check-results.md) had 27 duplicates without idempotence, at disconnections from a draining broker. Its logs are gone, so these are causes that give that symptom, and not a trace of that run.

## Trace

Producers of librdkafka 2.0.2 with `debug=broker` wrote to 0.2.1 while one broker got SIGTERM. One run each.

| Condition | Default refresh, 3 producers | Refresh every 200 ms, 6 producers |
| --- | --- | --- |
| None | Not run | 0 |
| Its own disk takes 70 ms, so it is `slow` | 0 | 18 |
| The other broker's takes 300 ms, and is judged `degraded` during the drain | 0 | 82 |
| The other broker pauses for 0.9 s | 0 | Not run |
| The region is isolated | 0 | Not run |

Both failures began with `Broker hostname updated` on a connection with batches in flight: the client had closed it, because Metadata listed that broker at another's address. The first guess, a close by the broker, was wrong for these runs.

## Causes and fixes

**Invariant:** a drain makes no client abandon requests at a broker that responds.

| Cause | Fix |
| --- | --- |
| A broker that left the gateways while it was impaired counted as failed, although it left because it drained. A `slow` one keeps its clients, so the checker does not excuse it. | A draining broker counts as failed only when it is silent. |
| librdkafka from 2.10 was not shown a draining broker that is degraded, and disconnects from it. By reading. | It is listed until it is silent. |
| For the first half of its drain, a broker still took itself for a healthy gateway. It moved a degraded neighbor's clients to itself, and sent them back 340 ms later. The long run's note of a degraded neighbor fits this. | From the start of its drain, it displaces only silent brokers. |
| The process exited without waiting for [its orderly closes](close-drops-responses.md), so a slow client's next write was reset. By reading. | It waits until its Java and librdkafka producers have closed, for at most 5 s. |

The script had 25 and 48 duplicates in its two phases on 0.2.1, and none with the fixes (one run each). Two tests of `ClientFailoverTest` and one of `OrderlyCloseTest` fail without them. The long run was not repeated.

**Cost:** a producer that hangs delays a broker's stop by 5 s.
