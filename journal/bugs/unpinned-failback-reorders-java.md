# Without a pinned port, a restart reorders Java producers

Scripts: `unpinned-failback-reorders-java`, `unmarked-failback-reorders-java`, and `unmarked-failback-reorders-java3`, which is **open**. Found by an independent model tester of the fixes; 0.3.0 has it too.

**Symptom.** Behind HAProxy without pinned ports, one planned restart reordered 5 to 8 of 12 Java producers without idempotence. They had sent their first records while the broker was down.

**Cause.** The backup of `client_port` served such a producer until the broker returned. Then the backup, or HAProxy if the route has no fallback mark, closed the connection with a full pipeline, which the client resends in reverse.

**Invariant:** a Java producer without idempotence leaves a backup with an empty pipeline, and does not stay until the failback.

**Fix.** A backup stores the first batches, and then uses the handover of a draining broker: a throttle time, and a close once nothing is in flight. The client refreshes its metadata, and addresses the substitute itself. The backup recognizes the connection by its mark, or by the broker id that Java sends from 4.4. It no longer closes such a producer's connection in any other way.

| Reordered of 12, one run each | Before | After |
| --- | --- | --- |
| Java 4.4, marked | 6 | 0 |
| Java 4.4, closed by HAProxy | 9, with duplicates | 0 |
| Java 3.9, marked | Not run | 0 |
| Java 3.9, closed by HAProxy | Not run | 3, with duplicates |

**Tests.** `ProxyListenerTest`.

**Cost.** One reconnection. While Metadata still names the addressed broker, as for a pinned producer in the first 10 s of a silence, the producer sends one pipeline per second to the backup.

## What remains

HAProxy closes the backups' connections itself in every configuration of 0.3.0, and in one of 0.3.1 without a `proxy_listener`. Until a pinned port is in effect, Java before 4.4 is still reordered there. So is a later one that connects within a round trip of the failback.

| Option, rejected by argument | Objection |
| --- | --- |
| Refuse the first Produce request | Up to five are in flight by then, and return in reverse. |
| Refuse the handshake, as [at a pinned port](proxy-failback-reorders-java.md) | These backups also serve the bootstrap, and an older client's handshake is the same for both. |
| Hand over every connection that writes to a substitute | A client that has addressed the substitute looks the same, and would be throttled for the whole outage. |
| Do that once per client | Behind the proxy all processes have one address, and by default one client id. |
| Mark the backups of every `client_port` | Brokers of 0.3.0 refuse the header, and the chart restarts its proxies first. |

Java 3.9 first passed twice without a mark. For its metrics it connects to a second bootstrap address, so it noticed the gateway's exit. The script disables them.

An independent model tester of the fix, with 0.3.0's configuration, also saw duplicates: of Java 3.9 in both planned restarts, and of one Java 4.4 producer that started at a failback.
