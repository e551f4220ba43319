# With two brokers per region, a restart during the other's pause reordered records

An independent model tester saw it once: 376 reordered records of default librdkafka producers. That script passed twice for us, and `NeighborRestartTest` then failed in 5 of 6 seeds with two brokers, and in none with three.

**Cause.** No third broker could [relay the pins](neighbor-restart-unpins-producers.md). The first broker of a region leaves a missing neighbor its partitions for 10 s, which protects them as well, but had two gaps.

1. It does so only for an address that is configured or reported, because a restored copy's metadata names the original. On Kubernetes and in the simulator, a broker's file lists only itself.
2. When the neighbor resumed, it was degraded from the start of its session, and its pins arrived a little later. A refresh in between moved its partitions. Only this gap existed in the tester's cluster, so it is the likely cause there; that run was not traced.

**Invariant:** a broker that has no pins of a neighbor does not conclude that there are none.

**Fix.** For 10 s, heartbeats carry the client address of a broker that has gone silent, so a starting neighbor can trust it, and also knows its `pinned_client_port`. A resumed neighbor keeps the clients that may be pinned until its first update.

**A wrong guess.** Trusting a neighbor that others suspect as unresponsive changed nothing: that suspicion ends with their sessions, after about 2 s.

**Tests.** `NeighborRestartTest`, whose seed 3 also fails without the relay, and `ProducerPinTest.producerStaysAtAResumedBrokerWhosePinsHaveNotArrived`.

**Cost.** Heartbeats grow by up to two addresses. With more silent brokers, as in a region's loss, they carry none. On Kubernetes, a broker that starts just after its only neighbor has lost power now leaves that one's partitions unserved for 10 s, as on machines.
