# Moving the clients of a silent or degraded broker

## Problem

A broker that loses power sends no reset. Its clients waited for their own timeouts, 30 s in Java and 60 s in
librdkafka, although the other brokers of the region knew better after a second. The Kafka protocol has no
message from a broker that a client did not ask for.

Producers without idempotence have since been [exempted for 10 s](paused-broker-duplicates-records.md), also [behind the proxy](proxy-closes.md).

## Options

| Option | Finding |
| --- | --- |
| Refuse one request on a healthy broker, so that the client refreshes | Chosen. Enough for Java consumers and librdkafka from 2.10, which abandon a broker that is no longer listed. |
| Close the healthy connections instead | In the prototype it helped only franz-go. With TLS it costs a handshake for every connection of the region. |
| A plain `REBOOTSTRAP_REQUIRED` for Java producers | The prototype stalled 9 of 28 producers, which picked the silent broker from their bootstrap list. |
| The same, after making the client connect to a healthy broker under a bootstrap id | Chosen, for Java 4.4 (`ProducerRebootstrap`). The second step lists only the failed brokers, so healthy connections survive. |
| That error in Metadata, for Java 4.0 to 4.3 | Not built. The client must be told of the silent broker in order to close it, and then may send the next Metadata request there. |
| A proxy that closes the connections | Built as well, because it reaches every client. It is off by default, since it must be redundant itself. |
| Taking over the address, or forging resets | Needs privileges and a network that allows it. Not built. |

The proxy's listeners fail over to other brokers. Without that, a client that keeps its metadata for 5 or 6 s
would get refused connections for as long. Its check went from 400 ms intervals to 300 ms, which took the longest
write wait from 3.3 s (@platformatic/kafka, which sleeps 1 s before a retry) to 2.3 s, and the others' from 2.2 to
1.4 s. It must stay above the 650 ms after which a resumed broker discards its queued requests.

## What failed

- **Pairing the two Metadata steps one to one.** The steps use different connections, so the broker remembers the
  client's address and id. Processes of one host share the default id. A producer's Metadata request *after* its
  rebootstrap consumed another's entry, and 2 of 14 producers waited for their timeout. Entries are no longer
  consumed: 42 of 42 producers then waited 1.3 to 1.7 s, with TLS and SASL.
- **Listing the silent id at a healthy broker's address**, for librdkafka 2.0, as the prototype did. A client that
  does not know the id finds the broker by address and renumbers it. A kcat that started during the failure took
  11 s for 20 records. Port 0 avoided that, but the client's reconnect backoff grew meanwhile, and writes waited
  6.6 s when the broker returned. The address is now the healthy broker's in another spelling.
- **Leaving producers without idempotence to a degraded broker's own refusals.** We expected that to avoid
  duplicates. librdkafka moves all partitions at the first refusal, with later batches still in flight. That broker
  now closes the connection instead, and the others act later if it has not: 0.8 s in these runs, and 0.5 s now,
  because a silent broker cost up to 3.1 s.

  | `hot`, 3,000 messages/s, librdkafka 2.0, one run each | Refusal: wait, reordered | Disconnection |
  | --- | --- | --- |
  | 20% packet loss | 1.0 s, 280 | 0.8 s, 0 |
  | 27% of the CPU time needed | 5.0 s, 708 | 2.4 s, 0 |
  | Paused for 552 of every 658 ms | 11.4 s, 1,930, and 3 duplicates | 2.9 s, 0, and 23 duplicates |

  Those duplicates were presumably committed without the pausing gateway learning of it. Only waiting for that
  gateway could avoid them. With 0.5 s, on a machine with a load of 128, the CPU case took 2.1 s, with 211
  duplicates and 41 reordered.
- **Recognizing the Java client by its first ApiVersions request.** With SASL that one has no name, so the handover
  of producers without idempotence had never run on such connections.

- **Consumers with one broker.** Our test's consumers read all partitions. On `small`, each of 24 members fetched from
  exactly one broker, because placement keeps ranges together, so no step reached 10 of them for 30 s. Dealing every topic
  into six ranges gave 1.9 s. We did not keep that: ranges save the clients 22% of their CPU time, and
  coordinators now evict such members.

## A broker that resumes

Waiting briefly for the client's FIN would spare the connections whose clients have stayed. But a client can give up
just after its request has started, so the broker closes every older connection at its first request that changes
anything. A batch that had reached replication before the pause can still be stored after it; we saw one.

## The refusal on the healthy broker

The refusal that triggers the refresh reordered producers without idempotence on the healthy gateway, in three ways.

| Cause | Found by | Change |
| --- | --- | --- |
| The Java client retries the refused batch and its refused successors in reverse | A real producer, in 1 of 6 runs; 0 of 20 since | The batch is stored and answered with `NETWORK_EXCEPTION`; its retry gets the offset |
| Successors were accepted 2 s after the refusal, whose response was still queued | Simulation seed 5080 | The connection is closed instead |
| Successors were accepted once the failed broker had recovered | Reading | The refusal is remembered regardless |

Emptying the Java client's pipeline with a throttle time was not built: a throttled connection is not ready, so the
client would probably send its Metadata request to the silent broker.

## A rebootstrap can lose batches inside the client

On `tenth` on separate machines, with a broker paused for 300 of every 400 ms, 1 to 2% of its region's messages
waited 120 s and 99 sends failed. All others completed when those 99 expired. A run with packet loss had shown 103 s.

The cause is read from the Java client's 4.4.0 source; it has no direct reproduction. `REBOOTSTRAP_REQUIRED` closes the
listed brokers' connections while the client iterates over the responses of one poll. If a closed connection has
a response in that poll, the iteration throws, and the list that held the cancelled requests is dropped. Their batches
stay in flight until `delivery.timeout.ms`, and block their partitions.

So only a silent broker is now abandoned that way. A degraded one answers by itself. That costs time under packet
loss: 2 of 4 simulated seeds with lossy brokers missed the 3 s bound (3.1 and 3.5 s). **The race remains** if a broker
answers in the very poll in which it is abandoned as silent.
The same schedule then had no failed send, and the paused broker's region waited 3.6 s (one run).

The four steps later removed that race, so an idempotent producer now also abandons a broker that loses packets
(`late_responses`, `flapping`). In a traced seed of `PinnedProducerTest` with 20% loss, it knew the new gateway after 1.5 s,
and then waited 3.7 s more for responses from the old one. Longest waits over 16 seeds, in simulated seconds:

| | Idempotent, the four worst seeds | Without idempotence, the worst |
| --- | --- | --- |
| Before | 5.2, 3.7, 2.8, 2.5 | 9.4 |
| After | 3.4, 3.0, 1.9, 1.9 | 10.9 |

So one seed still misses the 3 s. Producers without idempotence take none of these steps; their rise was not traced.

## A missed step cost the whole request timeout

In one run of `GatewayChangeTest` on a busy machine, one of four Java producers waited 31.3 s for a silent broker.
There are no client logs, so the step that it missed is unknown. The steps ran only once per failure. A producer that
has the new metadata but still waits sends the successors of its missing batches, so a sequence gap now starts the
steps again. That cannot help a producer whose Metadata request itself went to the silent broker.

## Rules in 0.3.0

### When a broker fails

A broker that exits closes its connections, and its clients move at once. One that loses power, hangs or is degraded may send nothing, and a client would wait for its own timeout of 30 to 60 s. So the other brokers of its region act on the connections that they have:

| Client | Step |
| --- | --- |
| Java and librdkafka | One Produce or Fetch gets `NOT_LEADER_OR_FOLLOWER`, which makes the client refresh its metadata. librdkafka gets up to ten. A producer without idempotence gets it only once its pin has expired. |
| librdkafka before 2.10 | For 60 s, Metadata lists the failed broker at a healthy one's address. |
| Java producers from 4.4 | Four Metadata responses, the last with `REBOOTSTRAP_REQUIRED`, make them close the connection to that broker, if it is silent, or if it loses packets and they are idempotent. They log a rebootstrap. For this, brokers close a Java client's bootstrap connections after 1 s. |

These steps cannot reach older Java producers, other libraries, a client that is using no other broker, or a classic consumer inside `commitSync`. A Java client also waits for its timeout if it sends a Metadata request to the silent broker, as it may if it has no other request there, or if that broker went silent within a second of its bootstrap. HAProxy moves those after 10.5 s. A group member that uses no other broker is evicted, so that its partitions are read. Compatibility has the measured waits.

Except for pinned producers, a broker that has paused for 650 ms, or has lost all its peers, closes its older connections instead of executing the requests that have queued on them, because their clients may have repeated them elsewhere. It disconnects idle Java producers at once, so that their later batches keep their order. A Java or librdkafka connection whose ApiVersions request is answered after the pause stays open. It still stores batches with `acks=0`. The only broker of a region executes everything.
