# A broker's return behind HAProxy duplicated records

Found by an independent model tester. [Two earlier fixes](../proxy-closes.md) were reverted together with the late close, which this one does not need.

**Cause.** `on-marked-up shutdown-backup-sessions` closed the connections that HAProxy had passed to a healthy backup, between a write and its response.

**Invariant:** only the broker that executes a connection's writes ends it, after their responses.

**Fix.** HAProxy marks a backup's connections with the PROXY header's unique id, and no longer closes them. The backup serves them, and calls `closeWhenIdle` when its region gains a gateway. If the proxy notices the return later, the client comes back to the backup, so a request for another gateway's partition ends a marked connection too. Unlike the reverted design, it refuses no write, which had made sarama give up.

**Tests.** `ProxyListenerTest` and `SetupCommandsTest`.

**Cost.** A backup of release 0.3.0 ignores the mark, so a client that it serves in another broker's place is refused until it reconnects or that backup is upgraded. While only the proxy cannot reach a broker, that broker's clients reconnect after each request, where they used to be refused.

Routes without a `proxy_listener` kept the close until [a later fix](early-proxy-close-duplicates-records.md). Rejected by argument:

| Option | Finding |
| --- | --- |
| A header on `client_port` too | The chart restarts its proxies before its brokers, which would refuse every client. |
| Close the connections that were opened while a neighbor was down | It misses an outage that only the proxy sees, whose clients would be refused for ever. |
| Close after every redirection | kafka-go and franz-go refresh on a timer, so they would be disconnected for seconds in each planned restart, and lose writes with `acks=0`. |

**kafka-python still duplicated**, two records in one of five runs of `GatewayChangeTest`. Its `_recv` discards all that it has read if the same call reaches the end of the stream, and the backup ended its output right behind the last response. It now waits 500 ms on a fallback connection that has produced, which delays those writes at a failback by as much. A client that does not run for that long can still duplicate. `ProxyListenerTest` checks the delay.

The delay first applied to every library. Where Java still writes to `client_port`, it filled its pipeline meanwhile, and 7 of 12 producers were reordered (`failback-delay-reorders-java`, found by an independent model tester). Java and librdkafka now get the end of the stream at once. `ProxyListenerTest.fallbackConnectionOfAJavaProducerIsClosedWithoutADelay` tests it in CI.
