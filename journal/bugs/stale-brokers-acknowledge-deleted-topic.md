# Two stale replicas acknowledged writes to a deleted topic

Script: `stale-brokers-acknowledge-deleted-topic`. Found by an independent model tester.

## How it showed

Two replicas were down while their topic was recreated, and started while the controllers were down. They acknowledged 100 records in the old topic, and deleted them when a controller returned.

## Cause

A deletion writes nothing into the partitions' logs, so two replicas that have missed it are a quorum.

## Fix

A [stale broker](stale-broker-denies-topic.md) gives its clients to a fresher one. If it must serve them, the heartbeats' count of deleted groups tells it that it has missed a deletion, though not which. It refuses writes to each partition of which two replicas have missed one.

## Tests and cost

`StaleMetadataTest.quorumThatHasMissedADeletionAcknowledgesNothing`. In the script every region has all 100 records. Such partitions are unwritable through a stale gateway until a controller returns, also if another topic was deleted.

Two replicas that reach no node that knows of the deletion are [a bug of their own](isolated-stale-quorum-loses-writes.md).
