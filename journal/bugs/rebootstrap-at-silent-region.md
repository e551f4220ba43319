# A running Java client bootstraps again, at a silent region

Script: `rebootstrap-at-silent-region`. From the second episode of [the history checker's supervised run](../promise-check-results.md); the first is [another bug](k18-backlog-after-outage.md). [Apache Kafka has it too](client-timeouts-against-kafka.md).

**Symptom.** After a power loss of all machines, a Java producer of region c wrote 15.0 to 15.5 s after a healthy majority had returned. By the seed's schedule, region b was isolated for 25 s while the brokers started, and the writes came about 13 s after that had ended.

**Cause.** Read in Java 4.4.0's `NetworkClient` and `ClusterConnectionStates`, and seen in debug logs:

1. A machine that has booted refuses connections until its brokers listen. With every known broker in its reconnect backoff, the client discards its metadata and returns to its bootstrap list.
2. It tries one address at a time. Each failed attempt, even a refusal, doubles that address's connection timeout, from 10 s up to 30 s.
3. At a silent address it tries no other until that timeout, although its own region serves again.

**Replays.** The run's histories had been deleted, so its faults were replayed on four cores. In both replays all three of c's producers waited at b's addresses, for 9 to 12 s at each, and in one an admin client waited 30 s. Neither reproduced the report itself, because the connects ended less than 15 s after the brokers' return. That the original wait had this cause is therefore inferred.

| Script, 40 producers, one run each | Not written after 15 s |
| --- | --- |
| A list of all regions | 19 |
| A list of their own region | 0 |
| All regions, `socket.connection.setup.timeout.ms` and `socket.connection.setup.timeout.max.ms` at 2000 | 0 |

**Why no broker can fix it.** The client has no connection from the first refusal until the wait ends.

**The checker** records these connects from the client's log, and deducts them from that client's waits if the address is in another region and a probe of it failed too. Unlike an exempt second, a deduction does not restart the 15 s.

**A wait that remains unproven.** A reduced run of 800 s with seed 2, without client security and group consumers, shared its four cores with other clusters. After its power loss of all machines, single connects to the isolated region took up to 22 s. Its only unattributed waits were 41 of one Java producer of region a, of up to 16.4 s. They began while a's disks were slow and all of region b was paused, and ended about 1 s after b resumed. The producer had presumably reached a paused broker of b, as a bootstrap address or as a gateway; both are [client limits](../../docs/guarantees.md#client-limits). A paused broker's kernel completes the TCP connect, so the record has no evidence, and the checker reports such a wait as a violation.
