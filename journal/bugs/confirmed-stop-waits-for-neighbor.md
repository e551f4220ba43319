# A confirmed stop and its degraded neighbor's restart waited for each other

Script: `confirmed-stop-waits-for-neighbor`. Found by an independent model tester of the gate. It is a regression of [pause-lets-region-stop-at-once](pause-lets-region-stop-at-once.md).

**Symptom.** A region's other broker became degraded between `permit acquire` and SIGTERM. The confirmed permit waited for a broker that could serve the clients, and that broker's restart waited for the region's limit.

**Cause.** Every last check requires such a broker, but only a grant can return to `WAITING`. Degraded peers of other regions had an exemption for that case, and neighbors had none.

**Fix.** Both checks share one rule: a permit that cannot be taken back does not wait for a degraded node that has an open permit.

**Test.** `RemainingQuorumTest#confirmedPermitDoesNotWaitForADegradedNeighborWhoseRestartWaitsForIt` fails without the fix.

**A second path** (`confirmed-stop-blocks-decommission`, by the same tester). The moves off a degraded peer of another region also wait for the permit, so its decommission now counts like its own permit. The peer must still be in sync. Test: `#confirmedPermitDoesNotWaitForADegradedPeerWhoseDecommissionWaitsForIt`.

**Cost.** During that restart, the region's clients have only the degraded broker. They had moved to it at the drain. Until its restart is requested or it recovers, the confirmed stop still waits.
