# Without a pinned port, a restart reorders Java producers

Script: `unpinned-failback-reorders-java`. Found by an independent model tester of the fixes. **Open;** 0.3.0 has it too.

- **Shows as:** behind HAProxy without pinned ports, one planned restart reordered 5 to 8 of 12 Java producers without idempotence. They had sent their first records while the broker was down.
- **Cause:** the backup of `client_port` serves such a producer, and drops its pipeline when the broker returns. The client resends it in reverse.
- **Not tried:** refusing Java at those backups, as [those of a pinned port](proxy-failback-reorders-java.md) do. They also serve its bootstrap, so that needs more than the handshake.
- `load-balancer-config` now requires pinned ports, so only an earlier configuration, or a cluster below feature level 3, is affected.
