# Old metadata deleted records

Script `stale-retention-setting`, found by an independent model tester of storage.

- **Showed as:** a broker was down while `retention.ms` was raised or `cleanup.policy` changed, and started without controllers. It emptied a partition in all regions, and compacted another that was no longer compacted.
- **Cause:** retention, compaction and the tombstone horizon used the settings of the stored image, whatever its age.
- **Fix:** each removal is decided first, with fixed offsets and a fixed time. `SettingsConfirmer` then makes a linearizable read of the metadata, waits until the image has reached the replicas, and executes the removal only if the settings are the same. So the records were removable at an instant at which those settings applied. A running pass also stops removing when its settings change.
- **Rejected:** confirming once per sweep and deciding afterwards. `retention.bytes` and `segment.bytes` would count records that arrived after the confirmation, and idle brokers would call the controller. A version in heartbeats fails if all three replicas are stale.
- **Test:** `StaleSettingsTest`: seven changes of settings, and records that arrive during a confirmation.
- **Cost:** without a controller leader nothing is removed, so a long outage of two controllers can fill disks. A broker with something to remove makes up to four reads of the metadata per second.
