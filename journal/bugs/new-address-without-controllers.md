# Without controllers, a broker's new address was not advertised

Script: `new-address-without-controllers`. Found by an independent model tester of Kubernetes.

A broker that returned at another address got its partitions back, and clients could write to only 3 of 6.

**Cause.** Its neighbor took its health from the session, but its address from the metadata, which only a controller leader changes.

**Fix.** Heartbeats carry the client address, and `ClusterView` prefers it.

**Tests.** `StaleMetadataTest.neighborIsListedAtTheAddressThatItReports`. In the script all 6 partitions are writable.
