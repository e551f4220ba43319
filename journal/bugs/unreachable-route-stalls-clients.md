# Clients wait while only HAProxy cannot reach a broker

Script: `unreachable-route-stalls-clients`. Predicted by reading. **Open.**

**Symptom.** While HAProxy's checks of a healthy broker failed, librdkafka wrote nothing to its partition for 15 s. No other library was run.

**Cause.** The other brokers still reach that broker, so Metadata names it. The backup of its pinned port [refuses the handshake](proxy-failback-reorders-java.md) of Java and librdkafka, whose refresh changes nothing. It redirects the other libraries' reads, and their writes after the grace period, except for KafkaJS.

By reading, 0.3.0 refuses the same clients, except Java producers, whose batches it forwards, with idempotence only between redirections. For those this is a regression.

| Option, rejected by argument | Objection |
| --- | --- |
| Complete the handshake while all brokers of the region are gateways | It does not suffice: the backup refuses the first request, and closes. |
| Also serve that request | librdkafka's backoff between connections grows to 10 s, and a request has one partition. |
| Also keep the connection | Its producer is not pinned, so a pause of the backup would duplicate records. |

A fix needs the backup to pin these producers, or to report the failed route, so that Metadata omits the broker.
