# An idempotent KafkaJS producer's retry is stored twice

Scripts: `kafkajs-keyless-retry-stored-twice`, `kafkajs-overlapping-retry-stored-twice`. Both cases were found while fixing [its stall](kafkajs-stuck-after-failed-send.md). **Open.** KafkaJS builds and numbers the batches anew for each attempt, so a retry need not have its first attempt's partition or sequence.

## Records without a key

Script: `kafkajs-keyless-retry-stored-twice`. An isolation of 4 s duplicated 2 records of 6 producers, and none with keys.

The round-robin partitioner runs again for the retry. The other partition gets a new batch with its expected sequence, exactly as for a second send of equal records, so no broker can discard it.

## Overlapping sends

Script: `kafkajs-overlapping-retry-stored-twice`, which sends the client's requests itself. The stock client showed it in 8 of 30 producers, each time when the gateway was killed while a retry still waited.

A waiting send takes the sequence of a stored batch that has failed, and that batch's retry gets a later one. Only the gateway that stored the waiting send knows the displaced records. This case is new with the fix of the stall: before it, the waiting send failed.

Refusing the waiting send is the stall, because no request shows whether the client has given the first one up. Keeping the hash in the partition's state would close the case, but changes `apply` and the snapshot. Feature level 2 [does that](producer-archive.md#two-related-duplicates).

A new gateway could also read the displaced batch from the log, before a producer's first append. That was rejected by reasoning: it costs every producer of these libraries two lookups per partition and connection, and finds the batch only while it is still the last one of its producer id.
