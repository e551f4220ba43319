# One leftover directory made every restored node give up its disk id

Script: `restore-added-broker`.

Found by an independent model tester of recovery and upgrade. After a restore of the whole cluster, a broker that had been added since the backup started on its old directory. All six nodes took new disk ids, and no record was readable.

**Cause.** `PeerLinks` believed any single peer that named a boot that the disk lacked, and the reaction could not be undone.

**Fix.** Such a peer is refused instead in two cases:

- It lacks a boot that this disk remembers too, as a later snapshot of one broker does. The hello now lists the sender's boots, so each side decides that alone.
- This disk has never met the node, and known peers of both other regions remember one of its boots and no lost write. Until they do, the node takes no part in its groups.

A node that both other regions refuse exits. A node that the restore missed remains indistinguishable from the only witness of a rollback. For that case the old identity file is kept, and the runbook says how to reinstate it.

**Rejected.** Refusing a peer that the metadata does not name: restored metadata lacks a real witness that joined after the backup. Requiring a hello from every former peer: a broker that was removed long ago never sends one. Asking whether the peer votes in a local group: groups open after the first hellos arrive.

**Test.** `ClusterRestoreTest`, including the reinstatement. The script passes with and without its trigger.

**Cost.** Up to 2 KiB in each hello. If a leftover broker starts while a region has been down since the restore, the cluster stops until that region returns, or until the nodes are restarted without that broker.
