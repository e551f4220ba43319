# A mandatory identity for restored copies

## Problem

A backup has its original's cluster id, certificates and metadata. 0.2.1 [inferred](bugs/restore-drill-joins-original.md) from
controller addresses which nodes belong together. Two scripts defeated that: `old-release-copy-joins-original` (a hello without
addresses) and `partial-copy-trusts-original` (a copy with the same inputs as a real cluster after two controller moves).

## Design

The operator states the fact, and a node that sees two new controller addresses refuses to start without it (`ClusterBinding`).
Options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the hello has the id | Appended to `cluster_id`, which every release compares | A new field: 0.2.1 ignores it, so it would protect only a finalized original. |
| Where the statement is | In the configuration | In each data directory: a command per volume, which Kubernetes cannot run easily, and an empty disk of the copy would have no id. |
| What it confirms | Hashes of the three addresses | A flag, which the next drill inherits with the file. Plain addresses, which its search and replace updates too. |
| What a start compares with | The last start's configuration and the metadata | The metadata alone: a supervisor never learns of other regions' moves, so its nodes would stop starting after two reschedules. |
| A copy of a copy | The file lists its ancestors, and a directory moves only down that list | Adopting any configured id, which lets a copy's diverged directory into another copy. |

A directory of an earlier release has no stored configuration. It starts with one matching controller if its own address is the registered one.

**Wrong guess:** that the id replaces the inference. A partial copy that 0.2.1 started, and that is then upgraded to rehearse the upgrade,
has matching addresses and no id. Without the inference it would join its original at once. So the inference stays as a second check.

## Remains

- Such a copy keeps 0.2.1's defect until `restore --new-cluster`. Its inputs equal those of a real cluster, which must upgrade without a statement.
- One region that is restored with the original's other two controllers is a rebuilt region.
- A controller recovery at two new addresses now needs `--same-cluster`.

Tests: `ClusterBindingTest`, `SetupCommandsTest.restoreChangesOnlyTheIdentity`, `SessionTest`, and both scripts. The second script now runs
`restore` when a node asks for it.

## Rules in 0.3.0

### Controller addresses

A restored copy has the cluster id, certificates and metadata of its original, and dials its nodes. So its hello has
`CLUSTER-ID/INSTANCE-ID` as the cluster id. Copies that 0.2.1 started have no instance id, so each hello also lists the controller addresses
that its sender trusts and those that it knows, and each side must know one that the other trusts.

| Address | Known | Trusted |
| --- | --- | --- |
| Configured | Yes | Yes. A controller that answers there is always accepted, and the address that it advertises is trusted too. |
| In the metadata | Yes | Only once two controllers have left their configured addresses while the process ran, and then only addresses that changed meanwhile. All of them if the node has started at its registered address on a directory that is no copy and its configuration is that outdated. |

A release before 0.2.1 sends no addresses, and is refused.
