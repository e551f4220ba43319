# The audit trail

**Problem.** Deleting a topic left no line in any log, and all operators of a region shared one token. The options were compared by argument; only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| Where are events stored? | An internal topic | A change and its event would commit separately, and the controllers would depend on brokers. |
| | Keys of the metadata | Every broker would store and receive them, and each would raise the metadata version. |
| | **The controllers' log entries and snapshot** | Atomic with the change. The snapshot grows by at most 2.5 MiB. |
| Who describes a change? | Each request handler | A new handler can forget it, and a controller's own decisions have none. |
| | **A function of the metadata delta** | The writer's signature demands an actor. A request that changes nothing has no event. |
| Retention | One ring | A flapping node or a client in a retry loop would displace a topic's deletion within hours. |
| | **One ring per category** | Any client can still fill the ring of offsets or refusals. |
| Changes at brokers | Commit the event first | Offset commits would stop without a controller leader. |
| | **Log, then resend until committed** | A random id removes duplicates. A crash in between leaves only the broker's log line. |
| Named tokens | A replicated list | Revocable one by one, but useless without a leader, and a token would cross regions. |
| | **An HMAC of the name under the region's token** | Stateless, like the scheduler's and viewer's tokens. Only all can be revoked at once. |
| Revoking one | A list in each region's configuration | It needs a restart of three controllers. |
| | **A replicated list of names** | No token crosses regions. The receiving controller and the leader both check it; one that is cut off knows only the earlier names. |

Denials are not replicated, because an unauthenticated client must not cause writes to the controllers' log. Many ACL checks only filter a listing; they use `hasPermission`, which logs nothing.
