# A pause behind HAProxy duplicated records

Found by an independent model tester. HAProxy closed a paused broker's connections after 1.3 s, and producers without idempotence resent the batches that it had forwarded.

**Cause.** [One close time](../proxy-closes.md) served all libraries. Pins need over 9 s, kafka-python's consumer under 10 s, and @platformatic/kafka well under 10 s.

**Invariant:** the proxy closes no connection of a Java or librdkafka producer before the lease of its broker's pins has expired.

**Fix.** Each broker gets a second listener at the proxy, `pinned_client_port`, which closes after 10.2 s and has no backups. Metadata names it only to Java and librdkafka, which are pinned there. The clients that caused the two reverts see no change, so no session needs an extension.

- Each broker reports its port in its heartbeats, and the others keep it after its session. librdkafka disconnects when a broker's address changes, so all brokers must name the same port. That is why it waits for feature level 3.
- librdkafka updates a broker's address from FindCoordinator too, so that names the same port. Java's coordinator keeps the early close.
- The chart leaves the port out unless the image that writes HAProxy's configuration supports it.

| Option | Finding |
| --- | --- |
| The proxy announces its second port in the PROXY header | No setting, but the chart's default has no such header. |
| A fixed distance between the ports | A broker cannot tell a proxy's `client_host` from a NAT's, and would advertise a closed port. |
| The proxy reads the library's name | TLS hides it. |
| One close after 6 s, with a shorter lease | Not built. Pauses of 5 to 9 s would duplicate, and every library would wait 6 s. |

**Tests.** `PinnedClientPortTest`, `SetupCommandsTest` and `GatewayChangeTest`, whose limit is unchanged.

**Cost.** Behind HAProxy, Java and librdkafka wait as they do without it, but at most about 11 s: [Java 3.9 producers and pinned ones](../../docs/compatibility.md#waits-at-a-gateway-change) waited 1.4 s before. The proxy's checks double.

Other libraries kept the early close until [a later fix](early-proxy-close-duplicates-records.md).
