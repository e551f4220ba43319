# A restored copy sent its clients to the original's brokers

Id: `drill-clients-routed-to-original`. Found by an independent model tester, as a remainder of [this bug](restore-drill-joins-original.md).

- **Showed as:** clients that bootstrapped only from a copy stored 102 to 372 records in the original.
- **Cause:** a broker whose region is starting, or that has no session, assumes that its region's other brokers serve. It took their addresses from its stored metadata, which in a copy is the original's.
- **Fix:** that assumption needs an address that is in the broker's configuration, or that a peer has reported to this process (`ClusterView`). FindCoordinator and the admin broker use the same list.
- **Test:** `RoutingTest.unreachableBrokerIsNotListedAtAnAddressThatOnlyTheMetadataNames`.
- **Cost:** a broker with an outdated configuration substitutes for an added or readdressed one until it has heard from it.
- **Remains, by reading:** between a serving peer's hello and its first heartbeat, its address still comes from the metadata, because releases before 0.2.1 report none.
