# A restored copy joined the original cluster

Script: `restore-drill-joins-original`. A lead of an independent model tester, shown on real processes.

- **Showed as:** region c of a backup was started at other addresses while the original's region c was down. A record that a client sent to the copy appeared in the original's topic. In another run, with the whole copy started at once and one original broker down, that broker's copy only lost its disk id.
- **Cause:** a node dials the addresses in its stored metadata, with the cluster's id and a valid certificate. The original tells it that its disk is old, so it takes a new disk id, and registers as a replacement at a new address.
- **Wrong guess:** that the nodes cannot decide, because a lost region that is rebuilt from its backup has the same disks and must join. But its configuration names the original's other controllers, and a drill's names none.
- **Fix:** two nodes have a session only if each knows a controller address that the other trusts (`ControllerAddressCheck`, in optional fields of the hello). A node trusts its configuration. It trusts the metadata's addresses only if that metadata is known to be its own cluster's and most controllers have moved (`PeerDirectory`).
- **Tests:** `ClusterCopyTest`: the three cases with a copy fail without the check. The other three pass either way: a rebuilt region, three controller moves under outdated configurations, and new names for all addresses. `SessionTest` covers a peer that sends no addresses.
- **Cost:** a node that shares no controller address with the others is refused until it restarts with a current configuration. That affects a broker that was cut off while all three controllers moved, and every broker if all three are recovered at new addresses: such a broker looks exactly like one of a drill's original.
- **Not covered:** a copy whose configuration keeps the name of an original controller. [Two more cases stay open](old-release-copy-joins-original.md).

Rejected by reasoning, not built:

| Option | Reason |
| --- | --- |
| Check only while `origin` says that the directory is a copy | It misses volume snapshots, a drill's node on an empty disk, and a restart after the copy has caught up, while the metadata still names nodes that were not restored. |
| Trust the metadata once it names a configured controller | With two regions restored, it still names the original's third. |
| Require two common addresses | A recovery of two controllers at new addresses leaves only one. |
| A restore command that changes the cluster id | It protects only the operator who knows of it, as a new CA already did. |
