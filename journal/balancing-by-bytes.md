# Balancing by bytes

**Problem.** The rebalancer weighed replicas by their log entries. Two brokers stayed at 17 to 1 in written bytes, and after a scale-up all six large idle partitions went to the two new brokers.

## Measuring

| Option | Finding |
| --- | --- |
| Byte counters per partition in every report | A counter update per batch on two hot paths, and 500 entries per broker and second to three controllers. Not built. |
| The one-second samples of `top` for everything | They cost a lock per batch while they run, and miss rare writes. |
| **The leaders' log sizes and offsets, four times per delay** | Chosen for stored and written bytes: new offsets times the mean size of an offset. It underestimates the writes of a compacted topic between passes. |
| **Samples only while a region is uneven** | Chosen for reads. The brokers' totals show when that is. |

## Choosing

| Option | Finding |
| --- | --- |
| One weight per replica | A broker with the large idle partitions and one with the small busy ones would count as equal. |
| One resource after the other | A later pass undoes an earlier one. |
| **Lower the sum of squared relative loads** | Chosen. Constant loads cannot make it cycle. Against noise, a move must leave a margin of 8%, and a replica rests for ten delays. It does not swap, so it can stop in a local minimum. |

An idle region keeps the earlier weights, whose choice of leaders and peers the tests already pin down.

## Disk space

The first version took a volume's size for its free bytes plus the replicas' uncompressed bytes. So it filled a volume that had other files (`rebalancing-fills-disk`), and left 123 and 0 MiB on two disks (`rebalancing-ignores-compression`). Brokers now report their volume's size and threshold, and leaders their bytes on disk.

| Requested moves and repairs | Finding |
| --- | --- |
| Ask the leader for the size at each request | A reassignment has one request per partition, and a repair has none. |
| **The rebalancer's survey, which now also runs while that is off or paused** | Chosen. The sizes are up to a minute old. |
| Keep the reserve of 15% too | A full broker could not be decommissioned onto a new one of the same size. So repairs only prefer the brokers with space. |

## Results

- `RegionPlannerTest`: in 30 seeds of 60 partitions with independent, heavily skewed sizes and rates, a scale-up from two to four brokers ends within 25% of the mean in both.
- Real processes, one run each on a busy machine. The two brokers at 17 to 1 ended at 12.6 and 13.5 MB per 10 s. After a scale-up from two to four under 2 MB/s on 32 skewed partitions, the brokers stored 59, 66, 54 and 54 MB. That took 62 moves in all regions, with a delay of 10 s, and no send failed.
