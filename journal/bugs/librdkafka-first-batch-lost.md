# librdkafka's first batch was reported as delivered and never stored

Script: `librdkafka-first-batch-lost`. Found by an independent model tester of idempotence.

## How it showed

After a gateway change, 27 of 300 idempotent producers lost the first records of a partition, with successful delivery reports.

## Cause

A batch could start a producer's state at any sequence unless an earlier one had failed on the same connection. librdkafka can send batch 1 to the new gateway while it requeues batch 0, and takes a success as proof of all earlier batches.

## Fix

Only a batch that is known to be its producer's oldest may resume, or get a sequence error. For librdkafka, `FailedSequences` first answers `NOT_ENOUGH_REPLICAS`. The client then drains the partition and restarts at its oldest message, so a batch that had the lowest error and starts the next round is the oldest.

`SequenceErrorFilter` is merged into that class. Before an upgrade from 0.1.0 is finalized no batch resumes, so librdkafka still gets `UNKNOWN_PRODUCER_ID` there.

## Tests and cost

`SequenceErrorTest`. The script loses 0 records. A producer whose state has expired pays one or two retries.

**It [remains](librdkafka-first-batch-overtaken.md)** if the same batch overtakes its predecessor in two consecutive rounds, or if the client's thread for the old gateway stalls for a whole retry between two statements. No request distinguishes those from an expired producer.
