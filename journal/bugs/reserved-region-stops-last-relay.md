# SIGTERM in a reserved region stopped the last relay

An independent model tester found it.

**Symptom.** After `permit check-region a --reserve`, the link b-c failed. Every node of a passed its last check, and no partition accepted a write.

**Cause.** A stop under a reservation records no permit, so each node counted on its neighbors to keep relaying.

**Fix.** In a reserved region, and for the reservation itself, no node counts as one that stays. `helm uninstall` uses the same reservation.

**Test.** `LastCheckTest#reservedRegionKeepsRelayingUntilTheLinkReturns`.

**Cost.** While the region relays, all its nodes keep running, although one would suffice. Recording a permit for each would have needed a rule for their release, for a region that may never return.
