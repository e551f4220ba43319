# A token's expiry duplicated the batches in flight

Script: `token-expiry-duplicates-batches`. Found by an independent model tester.

- **Showed as:** librdkafka 2.0.2 without idempotence, which does not re-authenticate, stored 4 to 7 of 4,000 records twice over two or three expiries.
- **Cause:** the first request after the expiry closed the connection at once, and dropped the responses of the writes that had started.
- **Fix:** a connection that has produced starts no further request, and closes after those responses, as after a password change.
- **Test:** `OauthTest.writeThatStartedBeforeTheExpiryIsAnsweredBeforeTheClose`. The script passes.
