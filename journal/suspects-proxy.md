# Suspects among pins, fences and the proxy

Verdicts on leads that independent model testers had found by reading, or seen once. The real clusters ran on four busy cores.

| Suspect | Verdict | Evidence |
| --- | --- | --- |
| The linger of 5 s ends before the pins' lease; keys are withdrawn before the client's close | Fixed | [With the fence](bugs/slow-responses-reorder-handover.md) |
| Untraced duplicates in that script | Not reproduced | One run with the fix had none in 13,824 messages. `FaultProxy` no longer resets clients. |
| Two brokers per region, and one restarts during the other's pause | [Fixed](bugs/two-brokers-reorder-at-neighbor-restart.md) | 5 of 6 simulated seeds reordered or duplicated. Two runs on real processes had passed. |
| Overlapping pauses without a witness | [Fixed](bugs/overlapping-pauses-without-witness.md) | 1,022 reordered records in one run, and none with the fix |
| The relay of pins is unproven | Proven | Without it, one of four seeds of `NeighborRestartTest` with three brokers fails, and CI runs that seed. The script stays as weak as it was. |
| A broker answers Metadata before its first session | Not reproduced | 12 seeds of that test, with a refresh every 10 ms. Without a session it leaves the others their partitions. |
| A gateway change reorders failed batches (86 messages) | Not reproduced | 12 simulated seeds of a Java producer without idempotence, whose region is cut off for 5 s around a neighbor's return. The gateway [retries instead of failing](retries-without-idempotence.md#retrying-at-the-gateway-instead) since that observation. |
| Java reorders when it moves to another region, and kafka-python with retries | Not reached | Both are documented as outside the promise. |
| Java 4.4 without idempotence reorders if a broker answers as it is abandoned | Refuted by reading | `FailedBrokers.isFailoverDeferred` starts no rebootstrap of a pinned producer before the lease has expired, where the promise ends. |
| kafka-python skips records after a silence before its first commit | A client's defect | `young-consumer-skips-at-pause`, without a proxy and with the first commit postponed: 12 of 12 consumers here, and 3 of 12 on Apache Kafka, in one run each. The difference was not traced. With the default commit interval, one run skipped nothing. |
| `librdkafka-first-batch-overtaken` passes without a stall | Fixed | It now requires one. 7 producers stalled, no report was false, and 6 stopped, which is the listed client defect. |
| The backups of a pinned port refuse Java and librdkafka for ever if only HAProxy cannot reach a broker | [Open](bugs/unreachable-route-stalls-clients.md) | librdkafka wrote nothing for 15 s. |

## `PinnedProducerTest` under packet loss

23 of 24 seeds pass, and no seed duplicates or reorders. In seed 20 a producer without idempotence waits 11.5 s, against the test's 10 s and the promised 15 s. The broker began its handover 1.5 s into the loss. It needed 8.1 s more, until after the loss had ended, to answer librdkafka's started writes and see its close. The wait then grew by 2.8 s while the backlog was sent.

Moving that producer sooner would duplicate its batches, and the lease of 10 s begins only at the handover. So the bound holds by chance, and any change of timing can move such a seed to the test's. The test is unchanged.

In a later sweep, 5 of 48 seeds waited 10.6 to 12.3 s, and again none duplicated or reordered. Two were traced.

- **Seed 15: the model of librdkafka.** Its batches of one message each piled up at the lossy broker for 8.3 s. After the handover, the model resends one of them per partition and round trip, about 90 a second, so the wait grew from 8.2 to 12.3 s with every broker healthy. The real library puts failed messages back into its queue, and sends them in full batches.
- **Seed 8: apparently one TCP connection.** The Java producer's waits of 6.6, 8.3 and 11.5 s fit the simulated retransmission timeout, which doubles from 0.2 s without fast retransmit, and so outlasts the loss. Its broker renewed the lease in between, so no other moved it.

The first cause then failed the pause of 15 s in CI, with 12,012 ms against 12,000: the first resent batch was acknowledged after 10.2 s, and the rest followed one per round trip. In this test the model now pipelines its retries. The bounds and seeds are unchanged, and the brokers must keep more batches in order.

So the test's 10 s is no property of the brokers; the promised 15 s holds in all seeds.
