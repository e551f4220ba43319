# Without controllers, a returning broker denied a topic that exists

Script: `stale-broker-denies-topic`. Found by an independent model tester of public reports.

## How it showed

A broker that had been down during a topic's creation took its clients back, and 1,255 of 1,475 writes failed.

## Cause

It served its stored metadata, and its neighbors chose gateways by health alone.

## Fix

Heartbeats carry a digest of each broker's topic ids and partition counts, with the version at which it last changed (`MetadataFreshness`). A broker is stale if it reaches no controller and a peer has a later, different digest. It is then a gateway only if its region has no fresher one, and answers `LEADER_NOT_AVAILABLE` for unknown names.

Comparing versions alone would displace a broker for any change that it has missed, and for every short lag.

## Tests and cost

`StaleMetadataTest`. In the script all 1,409 writes are acknowledged. A broker's heartbeats grow by its address and about 35 bytes. A region's only broker still cannot serve such a topic until a controller returns.
