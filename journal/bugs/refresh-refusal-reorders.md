# The refusal that asks for a refresh reordered librdkafka's records

Script: `refresh-refusal-reorders`. Found by an independent model tester of producers.

## How it showed

When another broker was paused, about 30 records of 10 producers without idempotence were reordered on a healthy gateway.

## Cause

The broker took any batch for the retry that came 50 ms after the refusal and had the same base timestamp. The refusal waits behind earlier responses, so a successor could pass that test.

## Fix

`RefusalFence` keeps a fingerprint of each refused record, and accepts a batch only if it continues those records in order. It refuses all partitions until 50 ms after the refusal has left, so that no commit delays the later refusals. That time affects only how soon a retry is complete.

Closing the connection was rejected: kcat exits if that is its only one, as it is in a region of two brokers. It remains the last resort, for a client that has dropped a refused record, and above 500,000 fingerprints per broker.

The same mistake was in two more places:

- A gateway that had not learned of a new topic refused a batch and stored its successor. It now asks the controller first, for at most 1 s.
- `WriteOrderBarrier` skipped its query for a partition that returned to a connection. A change of the gateways now resets it.

## Tests and cost

`RefusalFenceTest`, `StaleMetadataTest.gatewayThatHasNotLearnedOfANewTopicRefusesNoBatch` and `WriteOrderBarrierTest`. The script reorders 0 records in 3 pauses. All partitions of the connection pay one retry backoff instead of one of them.
