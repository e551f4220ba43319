# Rebalancing filled the volume that a region's brokers shared

An independent model tester found it.

**Symptom.** After `supervisor scale`, four moves started at once, and all nodes of the region became full.

**Cause.** Each broker was given the whole free space of its volume, in two separate budgets.

**Fix.** Brokers report a hash of the kernel's boot id and their directory's device. One `DiskBudget` charges the moves of all regions to that volume, for rebalancing, requests and repairs.

**Test.** `MoveDiskSpaceTest#movesToBrokersOfOneVolumeShareItsSpace` and `RegionPlannerTest#brokersOfOneVolumeShareItsReserve`.

**Cost.** Fewer moves run at once on a shared volume. Devices that share a pool, as ZFS datasets do, count as separate volumes.
