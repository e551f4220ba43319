# KafkaJS got success for a record that was never stored

Script: `kafkajs-acknowledged-not-stored`. Found by an independent model tester of producers.

## How it showed

With overlapping sends and an isolation of 4 s, 14 of 12,645 acknowledged records were missing, and 14 others were stored twice.

## Cause

After an error the client gives the failed batch's sequence to its next send. A partition recognizes a retry by its sequence alone, and returned the first batch's offset.

## Fix

For clients other than Java and librdkafka, the gateway reads the batch at the returned offset and compares the records (`BatchVerifier`). A difference is a sequence error. Timestamps and compression may differ. A removed batch at first counted as equal, which [lost records](kafkajs-lost-after-compaction.md).

## Rejected

These were compared by reasoning.

- A checksum in the producer state changes `apply` and the snapshot, and would protect nobody before a new feature level.
- Comparing only a connection's first batches, and those after a failure. The failed batch can have been on another connection.

## Tests and cost

`BatchVerifierTest` and `SequenceErrorTest.reusedSequenceIsAcknowledgedOnlyForTheStoredRecords`. In the script, none of 10,651 acknowledged records is missing or stored twice.

Each idempotent batch of those clients is compared in memory. A substitute gateway reads it back from another region first. Neither was measured. The send that reused the sequence is retried or fails. The client numbers a send when it transmits it, so no broker can restore the order of overlapping sends.
