# A request that had waited for metadata overtook the gateway's retry

Id: `request-overtakes-retry-after-refresh`. Found by reading `GatewayRetries`, and shown in a unit test only.

- **Symptom:** a Java or librdkafka producer without idempotence was reordered, although no request timed out and its gateway did not fail.
- **Cause:** a request that names an unknown partition waits for the controller's metadata. It then started at once, even if an earlier batch of its connection had failed meanwhile and awaited its retry.
- **Fix:** it waits for those retries like the requests behind it. If the gateway gives them up, the connection closes without executing it.
- **Test:** the two `requestThatAwaitedMetadata` cases of `GatewayRetriesTest`, which fail without the fix.
- **Cost:** none outside that case.
