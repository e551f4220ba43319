# Two leases per broker

Scripts: `abandoned-copies-without-survivor`, `isolated-replica-misses-compaction`, `k27-isolated-broker-keeps-acls`, `stale-coordinator-revokes-partitions`. The result is described in [docs/leases.md](../docs/leases.md).

## Problem

A paused or cut-off broker used its stored metadata for ever. It applied revoked ACLs, served a deleted key of a topic that had become compacted, and acknowledged writes in a copy that a recovery had abandoned. [An earlier entry](bugs/abandoned-copies-without-survivor.md) shows that only a lease separates those runs from runs in which the broker must work.

Two faults must cost no lease: one region together with another region's controller, and all controllers together with one broker's restart.

## Options

Only the last was built. The others were rejected by reasoning.

| Who grants | Why not |
| --- | --- |
| The controller leader | Either fault stops everything. |
| The leader, or else each partition's `ReadLease` | 15,000 ReadIndex calls every 2.5 s, just when a region is down. Metadata and logins belong to no partition. |
| A broker that shares a partition; a change is acknowledged 5 s after two replicas of every partition have it | The controller checks today's placements, and stale brokers use their own. Two that have missed a move or a deletion renew each other for ever, although no partition names both. |
| One controller and one broker of another region, or else both other regions | With all controllers down and one broker per region, each restart stops the other two after 5 s. |
| **Any broker of another region, for 5 s, and only under a 60 s lease from one controller or both other regions** | Chosen. It needs no placement, so the controller decides from the set of nodes that have not confirmed. |

One function, `LeaseKind.isQuorum`, tells a broker whether it holds a lease, and the controller whether the unconfirmed nodes could renew one among themselves.

The price of ignoring placements: with a dead broker in each of three regions, no change of settings is acknowledged, although no partition need be affected. It is stored and applies, and the error says so. The gain: two dead replicas of one partition block changes for 61 s instead of for good.

## Details that changed the first draft

- **A fixed wait after each change** would cost 5 s per request throughout a region's outage, and 60 s per recovery. Grantors instead report the age of their grants, so only the remainder is awaited. In the simulator a change takes under 0.5 s when all brokers answer or a region has been gone for 6 s. A restarted grantor has forgotten its grants, so its uptime counts as a grant to everyone.
- **Comparing metadata versions** would make every permit or move that waits on a congested link cost a lease. `LeaseVersion` counts only the changes that matter.
- **Renewals on the live channel** would wait behind data. They use the heartbeats' connections, with their own rotation: sharing the heartbeats' index could put successive heartbeats on one connection.
- **A fence before the recovery** does not work: a broker that fetches the fence, but not the recovery, renews. So the recovery's own delta is the fence. Committing it first and waiting afterwards would discard the copies of brokers that return during the wait, so the expiry is checked before the commit and again before the survivor leads.
- **A controller's image is not monotonic** over a restart without a leader, so its lease version has its own file.
- **`NOT_LEADER_OR_FOLLOWER` is no refusal of a write.** `ProduceHandler` still forwards some such batches, which would have skipped their authorization. Found by reading.
- **Refusing at once** would fail requests at each forward jump of the wall clock, and let consumers spin. `LeaseBarrier` holds them first.
- **Refusing Metadata** makes a Java producer forget its partitions. Without ACLs it depends on nothing that the lease covers, so it is answered.

## Cost

Each broker sends one request a second to each controller and each connected broker of another region. A request and a proposal read two clocks at each check. Neither was measured. A recovery right after the failure waits up to 61 s.

## Tests

`ReadLeaseTest`, `WriteLeaseTest` and `LeaseBarrierTest`. With leases that never expire, 16 of their 23 cases fail. Three existing tests assumed the old behavior:

- `AbandonedCopiesTest` now runs at feature level 1, with the same assertions. At level 2 its brokers copy a peer's metadata and delete the replicas that it inspects.
- `ControllerRecoveryTest.executionRefusesACopyThatIsOlderThanThePlans` starts its stale broker after the others have stopped, because it would catch up from them.
- `SingleCopyPhase` and `SimulatedAdmin` wait for the write lease before a recovery.

## Rules in 0.3.0

### In an outage

| Fault | Effect |
| --- | --- |
| A region is isolated, or two regions are down | The remaining region stops serving reads after 5 s |
| A region is down, and so is one more controller | None on the other two regions |
| All controllers are down | None |
| All controllers are down, and so is a region, or a region's only broker | The other brokers stop after 60 s, until one of those nodes returns |
| The links between regions are overloaded | None, unless a change of settings takes over 4 s to reach a broker |

A broker without a lease holds each request for 1 s, but a write for most of its timeout and an offset commit for 29 s, unless its region has a better
broker. Then it answers as follows, and clients retry.

| Request | Answer |
| --- | --- |
| Fetch, ListOffsets | `NOT_LEADER_OR_FOLLOWER` |
| Produce | `NOT_ENOUGH_REPLICAS`, or `LEADER_NOT_AVAILABLE` if there is a better broker. Nothing is written. |
| DescribeConfigs, DescribeClientQuotas | The connection is closed |
| Any other, if clients do not authenticate | As with a lease |
| Metadata for named topics | The brokers, and `LEADER_NOT_AVAILABLE` for each topic |
| FindCoordinator for a group that the broker's ACLs allow | As if clients did not authenticate |
| Group membership, InitProducerId | `COORDINATOR_NOT_AVAILABLE` |
| Logins, OffsetCommit, listings and the rest | The connection is closed |

### Renewal

Once a second, a broker asks each controller and each connected broker of another region for a grant. These messages
use the connections of the heartbeats. A grant carries the grantor's **lease version**: the metadata version of the last
change of client or topic settings, topic deletion, decommission or recovery. It counts from the sending of its request,
and only once the broker has that version. A node on an empty or copied disk grants nothing until it has registered.

A broker that reaches no controller with a leader copies newer metadata from any node that it asks for grants.
