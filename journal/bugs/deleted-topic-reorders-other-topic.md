# A topic's deletion reordered a producer's records in another topic

Found by an independent model tester.

- **Symptom:** after an isolation, a Java producer without idempotence had its first record stored behind the next four.
- **Cause:** the first request also named a deleted topic, and waited for the controller's metadata. That suspends only requests that
  have not been admitted, and `LeaseBarrier` released the others in the same loop. A second such request could overwrite the first's start.
- **Fix:** `GatewayRetries` queues every Produce request behind one that waits for metadata.
- **Test:** `LeaseBarrierTest.releasedWriteDoesNotOvertakeOneThatWaitsForMetadata`.
- **Cost:** one more lookup of a connection's attachment per request.
