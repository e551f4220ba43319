# An open bootstrap connection led a Java producer back to the silent broker

Script: `k13-open-bootstrap-connection`. Found by an independent model tester of producers.

## How it showed

Java 4.4 producers over TLS waited 33 s for a silent broker. One CI run of `GatewayChangeTest.otherBrokersMoveTheClientsOfASilentOneOverTlsAndSasl` failed with a write of 31 s for `JAVA_3_9-consumer`. Only that topic's consumer is Java 3.9; its producer is Java 4.4, and starts last. That run has no client log, so its cause is inferred.

## Cause

The rebootstrap lists a healthy broker under the bootstrap id -1, and the client reuses an open connection of that id. Brokers closed bootstrap connections only if ApiVersions had a correlation id up to 5, which a slow handshake exceeds.

A second cause was found by reading. A paused broker is often judged late before it is judged silent. The one refusal could fall between the two, and nothing then started the rebootstrap of a producer without idempotence.

## Fix

`BootstrapConnections` closes a producer's bootstrap connection after 1 s, whatever its id. The close causes a refresh, so 1 s instead of 2 s also ends that earlier. `FailedBrokers` reports a later silence, which causes another refusal.

Dropping the id test for all clients was rejected: a consumer that polls rarely would lose each connection before its first Metadata request. An unused connection with a high id is therefore closed only if its client id has the producers' default prefix, or has recently begun to write to this broker.

## Tests

`NodeCheckTest` and `ProducerRebootstrapTest`. The script's longest wait is 2.1 s.

The CI case ran on 8 shared cores, with a load average of 90 to 153 on the machine's 32, and with client debug logs.

- **First version: 4 of 4 runs failed**, with writes of 30.3, 24.3, 25.5 and 25.6 s. In each, the new steps took the ApiVersions request that precedes SASL for a bootstrap connection's. The unit tests have no SASL.
- **Then 20 of 20 passed.** Longest write in the silence, s: 3.9, 2.7, 3.2, 3.2, 2.6, 3.2, 2.7, 2.8, 3.0, 3.0, 3.2, 3.3, 3.3, 3.0, 3.1, 2.9, 3.3, 3.2, 2.8, 2.9. Longest read, s: 1.6, 0.8, 2.1, 1.6, 1.3, 1.4, 1.6, 1.5, 1.7, 1.6, 1.3, 1.5, 1.6, 1.6, 1.1, 0.7, 1.8, 1.9, 1.7, 1.4. After the resumption, at most 3.7 and 1.4 s.

`ProducerRebootstrapTest` then failed once in CI, because it reported the failure within that second. With 700 ms or less instead of its 750 ms between report and send, it failed 36 of 40 runs, and with 750 to 900 ms none of 40. It now waits until the bootstrap connection has closed, and passed 80 of 80 over the same delays. Its assertions are unchanged. The cause was [a bug in the steps](rebootstrap-on-open-bootstrap-connection.md).

## What no broker can fix

A Java client has one Metadata request at a time, and sends it to the ready connection with the fewest requests. If that is the silent broker's, only its timeout or a rebootstrap ends the wait. The one other way to cause a rebootstrap is the error that [loses batches](k14-rebootstrap-drops-batches.md). So a producer waits 30 s if it had no request at that broker, or if the broker goes silent within a second of its bootstrap, or three of a rebootstrap through it. `k13-metadata-to-idle-connection` in the known issues shows the first.

The CI case sends to the silent broker about every 60 ms, and pauses it at least 2 s after every producer has written to every partition. It is exposed only if its own process stalls for the 0.85 s after the pause, or if another broker was judged silent in the 3 s before.
