# An idempotent KafkaJS producer failed every send after an outage

Found by an independent model tester of clients.

## How it showed

After an isolation of 45 s, 2 of 6 producers failed every later send with OUT_OF_ORDER_SEQUENCE_NUMBER.

## Cause

The client reuses the sequence of a failed send that was stored. `BatchVerifier` refused each new batch with that sequence, so the client never advanced. Without that check, on 0.2.0, all six recover, but three lose an acknowledged record.

## Fix

`SequenceConflicts` asks the partition for the producer's last batch. If the refused batch has that sequence and other records, it is stored under a successor id, which is derived from the producer id and the last batch's offset. Later batches find that successor in the same way, so any gateway recognizes a retry. No other batch creates a successor, so a gap is still an error. `apply` is unchanged, and the lookup is an optional field of an existing request.

If sends overlap, the client may still retry the displaced batch, with a later sequence. `DisplacedBatches` keeps a hash of its records and fails that send.

## Rejected

- Appending the batch without its producer id. Its retry would be stored again, and with another record count the sequences never meet again.
- Numbering the successors. One can expire before its predecessor, which breaks the chain.
- Caching the successor per connection. The first id would expire, and accept a retry at another gateway.

## Tests and cost

`SequenceReuseTest` (10 of its 12 cases fail without the fix) and `BatchVerifierTest`. In the tester's script all six producers recover and lose nothing. With overlapping sends to one partition, 0 of 13,373 acknowledged records were lost or duplicated.

Two more runs sent 1 to 12 keyed records to 4 partitions, through three isolations and two kills. No acknowledged record was lost. All 10 producers that awaited each send recovered, without duplicates. Of 30 that did not, 2 still failed most sends at the end, and 8 had duplicates of acknowledged records.

- **The fix allows those duplicates** ([open](kafkajs-retry-stored-twice.md)). It stays because the stall took one outage and never ended, and the duplicates take overlapping sends and a second fault.
- Until the sequences meet again or the first id expires after a day, each batch takes a lookup and another append per successor. Median sends took up to 200 ms instead of 63 ms.
- A send whose records equal a displaced batch fails once.
- A cluster that has not finalized its upgrade from 0.1.0 creates no successor.

The script `kafkajs-stuck-after-failed-send` was deleted with the fix, and restored after a model review as one that must pass (mode `fixed`).
