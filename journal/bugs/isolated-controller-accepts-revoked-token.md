# A cut-off or paused controller stopped nodes for a revoked token

Found by an independent model tester.

**Symptom.** Ten seconds after `token revoke` had succeeded, the token stopped all nodes of an isolated region. `GET /v1/status-pages` answered it on every controller.

**Cause.** `stop-cluster` and `recover-controllers` need no leader, so only the local image was asked. That of an isolated, paused or empty controller lacks the revocation.

**Fix.** Before these two changes, a named token must pass a read at the leader, which confirms its leadership and checks the revocations. Without a leader only the region's own token works, so an isolated region can still be stopped. The constant route checks the local image.

**Tests.** `AdminHttpServerTest`, and `LagAndLoadTest#revokedTokenIsRefusedInEveryRegion` with an isolated region.

**Cost.** `recover-controllers` always needs a region's own token. A cut-off controller still answers a revoked token's reads with its stale state.

**Rejected.** Letting `token revoke` wait for all controllers makes a revocation fail during an outage, and does not cover a controller on an empty disk.
