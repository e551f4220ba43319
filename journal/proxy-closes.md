# When HAProxy may close a connection

Scripts: `pause-behind-proxy-duplicates-records`, `proxy-failback-duplicates-records`. Timings are from a busy machine, and are not reportable figures.

**Invariant:** the proxy closes no connection on which a write without idempotence has started, unless its broker has been silent for over 9 s.

The configuration broke it twice. It closed the connections to a broker after 1.3 s of silence. And when a broker returned, it closed the connections that it had passed to a healthy backup; kafka-python stored a record twice that way.

## The wait that had blocked a late close

An earlier close after 9.6 s was reverted, because @platformatic/kafka once needed 6 s more. A trace of its events shows why. Its Metadata requests share the first broker's connection, so all its sends queue during the silence. It sleeps 1 s after the close. Then it sends the backlog of 550 messages as one request each, five at a time per connection. With 75 ms per commit that is 65 requests/s on a connection, against 50 new ones, so the backlog took 8 s to drain, and the longest wait was 12.0 s. The wait grows with the commit latency, which a starved machine doubles. No server can remove it. `GatewayChangeTest` measured 11.1 s with a close after 9.6 s, and 13.5 s with the final one.

## The first close

| Option | Finding |
| --- | --- |
| After 9.3 s | The pins' lease lasts 10 s, so a client's refresh still names the silent broker. franz-go refreshes again only 5 s later. |
| **After 10.2 s** | Chosen. Java 4.4 and librdkafka are moved sooner by the protocol, unless they are pinned. Other clients wait 11 s instead of 1.4 s. |
| New connections to a backup after 1.3 s | Not built. Pinned producers are still directed to the paused broker, and established connections gain nothing. |
| At once if the broker had no pinned producer | Not built. A neighbor can have missed an announcement, and most libraries that need the proxy lack idempotence by default. |

## The close at a broker's return

| Option | Finding |
| --- | --- |
| Omit it | A client never replaces an open connection, so it would be refused by the backup forever. |
| The backup closes a connection after a refusal | Every redirect would close one. A legacy client is never refused, and would stay. |
| No backups | HAProxy accepts a connection before it closes it. @platformatic/kafka then retries its first bootstrap address, and 18 sends failed; with a separate bootstrap listener none did. |
| **Mark fallback connections, and start no such write on them** | Chosen. The mark is the PROXY header's unique id. |
| A mark on `client_port` too | Brokers of 0.2.1 would refuse it during an upgrade, and that port would have to guess each connection's protocol. |

So a route without the PROXY protocol has no backups, and the chart's bootstrap Service has its own listener.

## The consumer that read nothing

The late close was withdrawn once (`2589f25c`), because in one run of `GatewayChangeTest` a kafka-python consumer seemed to read nothing for 171 s.
Its log ended with `CommitFailedError`. The first guess was a deadlock between that library's two locks. Thread dumps refuted it: no consumer ever hung.

| Trace, with one default kafka-python consumer per group | Result |
| --- | --- |
| 24 groups with committed offsets; each of three brokers paused for 27 s | 22 of the 72 sessions ended at 10 s. Those consumers joined again, waited 3 s for the first rebalance, and read their last 5 s again. The others waited 10.8 s. |
| 40 groups; a pause 2 to 8 s after their start | 9 sessions ended, and all 9 consumers skipped records. |

A consumer that loses its session before its first commit starts again at the latest offset. The test's consumer was that young, so it
skipped some values, and the test waited for them until its timeout.

| Option | Finding |
| --- | --- |
| Close after 1.3 s, with the rest of the design | sarama's producer gave up while the backups refused its writes. |
| The proxy keeps only the pinned connections | Not built. HAProxy chooses a connection's server before the first request, and TLS hides the requests. A second port for coordinators would still leave a client that has one connection per broker. |
| Extend only the sessions of the shard's gateway | A member stays at a substitute gateway after a failover, and the coordinator does not know its broker. |
| **At the report of a silent broker, extend every session of its region to 14 s from then** | Chosen. A heartbeat ends the extension, and a second report does not renew it, so a flapping broker cannot keep a dead member. It delays the takeover from a dead member only if its session timeout is under 15 s. |

## The remaining miss

In six runs of `GatewayChangeTest` with this close, @platformatic/kafka's producer waited 11.9, 12.4, 12.8, 13.5, 15.8 and 18.0 s. The two misses were on four cores, at a load average of 100 or more. No other client waited over 12.8 s. With `maxInflights` at 100, its one run took 12.3 s.

By its source, the first failed request of a closed connection synchronously fails all queued ones. So its other requests in flight, which are the oldest, are retried last, and wait for the whole backlog at five requests per commit latency.

The run with 15.8 s tried a bootstrap listener that closes after 1.3 s, so that only the silent broker's partitions would queue. That did not suffice, and was not kept. Not tried: naming the substitute at once to pinned libraries that abandon no request when the metadata changes.

## Withdrawn again

`GatewayChangeTest` then failed in a full CI run with nothing else on the machine: @platformatic/kafka waited 16.5 s. So starvation was a wrong explanation for its earlier misses. The close at 10.5 s leaves too little of
the 15 s for that client's backlog. `a9cb7211` is reverted, with its extension of sessions, and both rows are open. Raising the client's `maxInflights` passed once, but the promise is for default settings.
A shorter lease for pins, with an earlier close, was not tried. Release 0.3.1 has [a port for each close time](bugs/pause-behind-proxy-duplicates-records.md), and [lets the backup close](bugs/proxy-failback-duplicates-records.md).
