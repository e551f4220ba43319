# Consumers that shared a quota starved each other

Script: `shared-quota-starves-consumer`. Found by an independent model tester of [the fix that caused it](quota-exceeded-by-large-requests.md).

- **Showed as:** of three Java consumers with one quota, one or two got no record for 90 s and more.
- **Cause:** records were withheld by the shared excess. All connections paused for the same 10 s and kept their order, so the same one always exhausted the quota first.
- **Fix:** a connection waits only for the excess that existed when it last got records, or at its first fetch.
- **Test:** `QuotaTest.aConsumerKeepsItsTurnWhenAnotherExhaustsTheirQuota`.
- **Cost:** each connection can be one response ahead of the quota.
