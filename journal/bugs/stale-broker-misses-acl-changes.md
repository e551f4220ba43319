# Without controllers, a returning broker applied old ACLs

Script: `stale-broker-misses-acl-changes`. Found by an independent model tester.

- **Showed as:** a broker that had been down during a change of ACLs took its clients back. It refused 3 to 6 of 6 allowed writes, and acknowledged 3 of 6 forbidden ones.
- **Cause:** the [digest](stale-broker-denies-topic.md) by which brokers find a stale one covered only topic ids and partition counts.
- **Fix:** it also covers topic settings, ACLs, users and quotas. It omits the controllers' own settings, which change no answer to a client.
- **Tests:** `StaleMetadataTest.digestCoversClientSettings`, `StaleMetadataTest.digestCoversTopicSettingsButNotTheControllersOwn`.
- **Remains, by reading:** the stale broker still checks the logins and requests of a client that connects to it, as for a bootstrap, by its old copy (`k27-isolated-broker-keeps-acls`).

The remainder was fixed later, from feature level 2, by [leases and copies of a peer's metadata](../broker-leases.md).
