# Moving clients off a draining broker

## Problem

A graceful drain cost clients about 590 ms. The broker redirected them at once, so they backed off, refreshed their metadata and then waited while the new gateway dialled the partitions' leaders, which were moving at the same moment.

## Decision

The other brokers of the region dial the draining broker's remote replicas as soon as they see its flag (`StandbySessions`). The draining broker keeps serving for half of the drain time, so the sessions and the new leaders exist before its clients move. Keeping sessions to all brokers permanently would also work, but would undo the bound that placement puts on a broker's peers.

## Measurements

One rolling restart of nine brokers at 500 messages/s, on a machine that other work kept 92% busy; there is no paired run without the change. No send failed. Each of the four brokers that restarted within the window caused one longer wait: 1,120, 573, 802 and 486 ms. In the other seconds the longest wait was 425 ms.

The long waits probably come from the restarted broker taking its clients back, not from the drain, but the run's logs were not kept to confirm it. In isolation, a new JVM's first produce through kcat took 337 to 490 ms against about 30 ms for the second, and loaded about 650 classes, most on the event loop.

Loading Kafka's protocol classes at startup removed 400 of those classes but gave only 223 to 507 ms, within the noise, so it was dropped. The rest is Netty, lambdas and our own handlers. A class data archive trained on a serving broker has not been tried.

## Consumers

A consumer waits 0.5 to 1 s at a gateway change. By reading, not measured: the Java consumer has one Fetch in flight per broker, so its Metadata request, and then its first Fetch of the moved partitions, can each wait behind a long poll of 500 ms. Ending a long poll when another request arrives, and shortening long polls for some seconds after a change, would remove both. Neither was built, because the second adds Fetch requests just when a broker is missing.
