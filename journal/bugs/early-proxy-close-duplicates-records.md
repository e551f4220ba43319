# HAProxy duplicated the records of other libraries

Scripts: `early-proxy-close-duplicates-records`, `unmarked-failback-duplicates-records`. They remained after the fixes of [a pause](pause-behind-proxy-duplicates-records.md) and [a broker's return](proxy-failback-duplicates-records.md), which independent model testers had found. Timings are local, from a busy machine.

**Cause.** Libraries other than Java and librdkafka wrote to `client_port`. HAProxy closes it after 1.3 s of silence, and without a `proxy_listener` also when a broker returns.

**Invariant:** HAProxy closes no connection to an advertised address, unless its broker has been silent for over 9 s.

**Fix.**

- Metadata names `pinned_client_port` to every library, and `load-balancer-config` refuses a broker without one. `client_port` is left with bootstrap and Java's coordinators.
- That listener gets backups, and always marks their connections. `client_port` now accepts a PROXY header that has the mark, and ignores its addresses. This had been rejected because older brokers would refuse every client. But only fallback connections carry the header, and none exists before level 3.
- With backups, the close need not wait for the pins' lease, so it comes after 9.6 s instead of 10.2 s.
- A silent broker extends its region's sessions to 13 s, because kafka-python, aiokafka and sarama default to 10 s. Apache Kafka restarts the sessions when it replaces a coordinator. The earlier extension to 17 s would have delayed the takeover from a consumer on the broker's machine past 15 s.

| Attempt | Finding |
| --- | --- |
| The late port for all, without backups | The model of franz-go wrote nothing for 3 minutes. HAProxy accepts a connection and closes it, and the model refreshes only after a refused one. |
| Backups, and a close after 10.2 s | `GatewayChangeTest` passes, but @platformatic/kafka waited 13.8 and 14.0 s. Its Metadata requests now use the bootstrap port, so only one broker's sends queue; with one port it had waited 16.5 s. |
| The early port for consumers or their coordinators | Not built. sarama and librdkafka close a broker's connection when its address changes, and KafkaJS and @platformatic/kafka take the coordinator's from Metadata. |
| Refuse routes without a `proxy_listener` | Not needed. It is the chart's default, and needs the pod network's addresses. |

**Tests.** `PinnedClientPortTest`, `ProxyListenerTest`, `SetupCommandsTest`, `TakeoverTest`, and a pause of 3 s in `GatewayChangeTest`, which keeps its 15 s. The second script wrote to an address that it had chosen itself, on a route that is now refused. It now writes to the one that Metadata names.

**Cost.** Those libraries wait [10 to 14 s](../../docs/compatibility.md#waits-at-a-gateway-change) for a silent broker instead of 1.4 to 6.7 s, and with `acks=0` they lose that much at a power loss.

**What remains.** Until the brokers have restarted at level 3, Metadata names `client_port`, as in 0.3.0.

## The JavaScript clients' wait

With two brokers per region, an independent model tester measured reads of 15.4 s for KafkaJS and writes of 14.8 s for @platformatic/kafka, and 18.3 and 16.7 s on busy cores. That is **open**. `kafkajs-reads-late-behind-proxy` first waited 11.7 s with one consumer. Of its 40 staggered consumers, 27 now waited 10.5 to 11.1 s, and 13 waited 13.9 to 15.5 s (one run, on busy cores).

The close takes 9.6 to 9.9 s, and an earlier one would duplicate again. By the clients' sources, the rest is theirs:

| Client | After the close | Rejected by reading |
| --- | --- | --- |
| KafkaJS | Its fetcher for each listed broker that leads none of its partitions sleeps for `maxWaitTimeInMs` (5 s), and it waits for all fetchers before it replaces any. | Listing only its gateway. It takes its coordinators from that list too, and `removeBroker` can leave it without a seed broker if the list has one entry. |
| @platformatic/kafka | It sleeps for `retryDelay` (1 s), and sends its backlog at five requests per commit latency. | Naming the substitute during the silence, which shortens the backlog to at most 5 s of sends. Later sends would overtake earlier ones in a pause that it now waits for. |
