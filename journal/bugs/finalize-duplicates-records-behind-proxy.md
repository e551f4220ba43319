# `upgrade finalize` behind HAProxy duplicated records

Found by an independent model tester, in [the fix for pauses behind HAProxy](pause-behind-proxy-duplicates-records.md) before its release: 20 of 12,042 records.

**Cause.** All advertised ports changed at feature level 3, under running clients. librdkafka dropped its connections with their requests in flight. The Java client did the opposite: it kept its connections at the early close, while the broker took them for pinned (`upgraded-java-keeps-early-close`). The journal had counted the first as a mere reconnection.

**Invariant:** a broker's advertised port does not change while it serves clients.

**Fix.** A broker reports its `pinned_client_port` only if the level was 3 when it began to serve, and every broker names the reported port.

**Test.** `PinnedClientPortTest.brokerThatHasServedAtLevel2KeepsItsPort`.

**Cost.** With the chart's load balancer, the fix for pauses needs one rolling restart after finalizing. On machines, the setting is added after finalizing, which needs that restart anyway.
