# An idempotent KafkaJS producer's retry is stored twice

Scripts: `kafkajs-keyless-retry-stored-twice`, `kafkajs-overlapping-retry-stored-twice`. Both cases were found while fixing [its stall](kafkajs-stuck-after-failed-send.md). KafkaJS builds and numbers the batches anew for each attempt, so a retry need not have its first attempt's partition or sequence.

## Records without a key

Script: `kafkajs-keyless-retry-stored-twice`. An isolation of 4 s duplicated 2 records of 6 producers, and none with keys.

Short outages [no longer cause it](../holding-writes.md); a crash of the gateway does. `sendMessages` runs the partitioner and reads the clock again for a retry.

**Claim:** no server can, for every KafkaJS application, store each record once without failing a valid send. Let a gateway store record r in partition P, write the response, and crash.

1. The response is lost. The client retries r, and its partitioner selects Q.
2. The response arrives. The application sends another record that equals r, for partition Q. It is written to the dead gateway's socket, and retried.

The crashed gateway cannot know which happened. In both histories the next broker gets a new connection, and r for Q with Q's next sequence and the current time. Storing it duplicates in the first, acknowledging
it without storing loses a record in the second, and refusing it fails a valid send in the second. The histories differ only in the client's next sequence for P, which it reveals when it next writes to P. An application that awaits
the send does that only after the answer. Retriable errors make the partitioner run again, but nothing obliges it to select P within the client's five retries: the default one visits all other partitions first.

**Limit of the claim.** For the default partitioner alone, Metadata that falsely lists only P as available would steer a retry there. That uses up retries of the same producer's sends with keys, and does
not work for a partitioner that ignores availability. It was not built. The default stores the record, because a duplicate loses nothing.

An independent model tester tried to refute the claim from the client's source, and did not. It corrected history 2: a connection that closes while idle causes other requests than one that closes in flight.

## Overlapping sends

Script: `kafkajs-overlapping-retry-stored-twice`, which sends the client's requests itself. The stock client showed it in 8 of 30 producers, each time when the gateway was killed while a retry still waited.

A waiting send takes the sequence of a stored batch that has failed, and that batch's retry gets a later one. Only the gateway that stored the waiting send knows the displaced records. This case is new with the fix of the stall: before it, the waiting send failed.

Refusing the waiting send is the stall, because no request shows whether the client has given the first one up. Keeping the hash in the partition's state would close the case, but changes `apply` and the snapshot. Feature level 2 [does that](../producer-archive.md#two-related-duplicates).

A new gateway could also read the displaced batch from the log, before a producer's first append. That was rejected by reasoning: it costs every producer of these libraries two lookups per partition and connection, and finds the batch only while it is still the last one of its producer id.
