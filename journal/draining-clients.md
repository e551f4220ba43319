# Moving clients off a draining broker

## Problem

A graceful drain cost clients about 590 ms. The broker redirected them at once, so they backed off, refreshed their metadata and then waited while the new gateway dialled the partitions' leaders, which were moving at the same moment.

## Decision

The other brokers of the region dial the draining broker's remote replicas as soon as they see its flag (`StandbySessions`). The draining broker keeps serving for half of the drain time, so the sessions and the new leaders exist before its clients move. Keeping sessions to all brokers permanently would also work, but would undo the bound that placement puts on a broker's peers.

## Measurements

One rolling restart of nine brokers at 500 messages/s, on a machine that other work kept 92% busy; there is no paired run without the change. No send failed. Each of the four brokers that restarted within the window caused one longer wait: 1,120, 573, 802 and 486 ms. In the other seconds the longest wait was 425 ms.

The long waits probably come from the restarted broker taking its clients back, not from the drain, but the run's logs were not kept to confirm it. In isolation, a new JVM's first produce through kcat took 337 to 490 ms against about 30 ms for the second, and loaded about 650 classes, most on the event loop.

Loading Kafka's protocol classes at startup removed 400 of those classes but gave only 223 to 507 ms, within the noise, so it was dropped. The rest is Netty, lambdas and our own handlers. A class data archive trained on a serving broker has not been tried.

## Producers that cannot be refused

A planned restart lost 3 to 4% of kafka-go's messages, which use `acks=0`. There were four ways to lose such a batch:

| Cause | Change |
| --- | --- |
| A former gateway refused it, and dropped its successors by closing the connection. | It forwards the batch, and only half-closes. |
| The client disconnected while requests were queued at the broker. | They are executed first. |
| The broker stopped 0.5 s after it had redirected, but kafka-go refreshes its metadata only every 6 s, whatever the errors. | The drain waits for the grace period if such a producer is connected. |
| A client that never reads writes once more into a closed connection without an error. | The broker closes with a reset, so that write fails and is retried. |

franz-go waited 4.8 s, because it refreshes at most every 5 s and a restart refuses it twice. Leader hints would avoid the refresh, but need a leader epoch, and franz-go resists metadata whose epoch is lower than a hint's. The same grace period solves it without hints: a client that still sends here after 6.2 s has not refreshed for that long, so it may do so at once. Both libraries were read, not run; `GoProducerModel` reproduces these rules.

Netty's epoll transport throws if reading is enabled after the end of the input. That closed 2 of 6 test connections with 15 requests unread.

## Idempotent librdkafka

We expected its 6 to 8 s to be a stall at the handover. Its longest wait per second, with 90 partitions on three brokers and 250 messages/s, was 145 ms before a restart, then 2.0, 1.8, 2.6, 3.8, 3.2, 1.5 and 1.3 s for as long as the broker was away (2.0.2; up to 1.3 s with 2.13.2). With `linger.ms=600` the longest wait of both was 1.1 s. So it is throughput: the client has five one-partition requests in flight per broker, a third of the brokers is missing, and a substitute needs two round trips.

Only more broker ids would give it more requests. Releases before 2.10 merge ids that share an address, and a broker cannot tell an idempotent producer from a Metadata request, so we did not build that.

## Consumers

A consumer waits 0.5 to 1 s at a gateway change. By reading, not measured: the Java consumer has one Fetch in flight per broker, so its Metadata request, and then its first Fetch of the moved partitions, can each wait behind a long poll of 500 ms. Ending a long poll when another request arrives, and shortening long polls for some seconds after a change, would remove both. Neither was built, because the second adds Fetch requests just when a broker is missing.

## Rules in 0.3.0

### Planned restarts

A draining broker keeps serving for half of `controller.client_drain_ms`, while the other brokers of its region connect to the remote replicas of its partitions. Then it redirects its clients. After its restart it takes them back in steps, and the substitutes redirect them in the same way.

| Client | How a former gateway redirects it |
| --- | --- |
| Consumers; Java and librdkafka producers | `NOT_LEADER_OR_FOLLOWER`, at once; only idempotent librdkafka's first batch to a partition is forwarded. A draining or degraded broker instead disconnects librdkafka without idempotence, which keeps its order. A substitute refuses all partitions of such a connection until the client has moved, for about 0.5 s. |
| Other producers | It forwards for `kafka.forwarding_grace_ms` (6.2 s), and refuses only then. kafka-go refreshes its metadata only every 6 s, and franz-go at most every 5 s. |
| Producers with `acks=0` | It never refuses. It half-closes the connection, and stores what arrives until the client disconnects. A stopping broker waits 2 s for that. Requests without tagged fields get the half-close only at the stop. |
| Java producers without idempotence | It never refuses, because this client reverses its retries. A draining broker throttles it until its pipeline is empty, and closes the connection; a substitute forwards until the next metadata refresh. |

A substitute does not redirect other libraries' requests in versions without tagged fields, such as those of KafkaJS, kafka-python 2.0 and sarama 1.22. They move at their next metadata refresh.

A draining broker hands its clients over itself unless it is silent, and takes none from a degraded broker that responds. At its stop, it waits up to 5 s for Java and librdkafka producers to read their last responses. A drain lasts for the grace period while a producer of the second or third kind is connected. A producer that neither retries nor refreshes on a timer needs a grace period as long as its metadata age, such as kafka-python 2.0 with its default `retries=0`.
