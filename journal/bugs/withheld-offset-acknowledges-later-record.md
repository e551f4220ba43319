# A withheld offset acknowledged a later record

Found by an independent model tester.

- **Symptom:** while another broker of its region was paused, a Java producer without idempotence and with `retries=0` got an error
  for one send. A later, equal record was acknowledged at that send's offset, and not stored.
- **Cause:** to make that client refresh its metadata, the gateway stored a batch, answered `NETWORK_EXCEPTION`, and took the next
  batch with equal records and timestamp for the retry. No broker can tell a retry from an application's equal record.
- **Fix:** the matching is gone. Every batch is stored and acknowledged. The responses carry a throttle time, which empties the
  pipeline, and the connection is then closed, as in a drain. `ClientRecords.disconnections` lets the client's next connection start
  the rebootstrap, and keeps it from being closed again.
- **Test:** `RefreshOrderTest.equalBatchesOfAJavaProducerAreEachStoredBeforeItsDisconnection`.
- **Cost:** such a producer pauses for 1 s per failed neighbor. A disconnected client sends its Metadata request to any ready
  connection. That is the silent broker unless its pipeline there is full, so a producer with fewer than five requests there after
  its 10 s pin waits for `request.timeout.ms`, as with Apache Kafka. Three cases of `ProducerRebootstrapTest` showed that. Two now
  fill the pipeline, one causes its refresh by a new topic, and their former workloads remain as expected failures.

## Rejected, by reading the Java client

| Option | Why not |
| --- | --- |
| Forget the offset after a few seconds, or after a later batch (the tester's proposal) | An equal record within that time is still lost |
| Refuse a batch that has no successor in flight | A successor can be sent before the refusal is read. It then overtakes the retry, or both are retried in reverse. |
| Refuse the last batch behind a throttled response | A throttled connection is not ready, so the Metadata request goes to the silent broker too |
| List the partition twice, with its offset and with an error | The client throws before it requests metadata, or resends a released buffer |
