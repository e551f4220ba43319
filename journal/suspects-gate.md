# Suspects in the gate and moves

Independent model testers listed these from reading 0.3.0.

| Suspect | Verdict | Evidence |
| --- | --- | --- |
| An exempt grant skips the limit per region | Fixed | [pause-lets-region-stop-at-once](bugs/pause-lets-region-stop-at-once.md) |
| The last check uses old answers | Fixed | [last-check-uses-old-evidence](bugs/last-check-uses-old-evidence.md) |
| `helm uninstall` stops the last relay | Fixed in the controller; not run with Helm | [reserved-region-stops-last-relay](bugs/reserved-region-stops-last-relay.md) |
| A move ignores the other regions' buckets | Fixed | [move-deletes-copy-during-bucket-outage](bugs/move-deletes-copy-during-bucket-outage.md) |
| The gate's view of a bucket is 15 s old | Fixed for stops and moves. `canBeLost` still follows the poll. | The same entry |
| A decommission ignores the space, and a new leader takes sizes for 0 | Fixed | [moves-stay-on-full-target](bugs/moves-stay-on-full-target.md) |
| A decommission waits for a full target | Fixed | The same entry |
| A decommission waits for a dead target | Fixed | [decommission-waits-for-dead-target](bugs/decommission-waits-for-dead-target.md) |
| `move start` takes the leader's size | Fixed | [tiered-move-fills-disk](bugs/tiered-move-fills-disk.md) |
| Nothing is measured with one broker per region | Fixed | The same entry |
| The second `replace-disk` stalls with three full regions | Fixed | [disk-replacement-stalls-beside-full-disk](bugs/disk-replacement-stalls-beside-full-disk.md) |
| A decommissioned broker stays impaired | Fixed. Its other per-node state was not examined. | [decommissioned-broker-stays-impaired](bugs/decommissioned-broker-stays-impaired.md) |
| `canBeLost` ignores a degraded survivor | True, and no wrong answer while that broker is in sync | `ImpairedStatusTest#regionCanBeLostWhileADegradedSurvivorIsInSync`: every partition takes writes within 15 s of the loss. Only a slow disk was tried. |
| A stop was permitted while the history checker's probes missed another region's broker | Not reproduced | That run was not traced again. The stops of `GateScheduleTest` showed no such case. |
| A forced second deletion of a terminating pod bypasses the gate | Not reached | It is a SIGKILL, and has the form of the kubelet's own final deletion: [k19-stop-without-last-check](bugs/k19-stop-without-last-check.md) |

## The oracle

`GateScheduleTest` runs stops, signals, reservations and moves among crashes, pauses, relays, failed buckets and unreadable objects, and compares each decision and `canBeLost` with `CopyOracle`. It is apart from `faults.Simulation`, whose audits of the disks know no buckets. It has no writes during the faults.

| Removed on purpose | Failing seeds of 8 |
| --- | --- |
| The moves' check of buckets | 5 |
| The recent check of a bucket | 2 |
| The rule for a reserved relay | 1 |
| The effect of a failed read | 0, because the fault never fired |

Once that fault worked, the test found [move-forgets-unreadable-object](bugs/move-forgets-unreadable-object.md).

## Noticed

- `LinkOverloadTest`'s pause with three brokers per region is marginal. Its limit is a goodput of 0.9. Six seeds gave 0.89 to 0.95 with the survey of 0.3.0, and 0.87 to 0.95 with a version of the new one. The cause was not traced.
- With no free byte at all on the brokers of three regions, a permitted wipe of one left its partitions without a leader in the simulator. With free space below the threshold, it ends.
