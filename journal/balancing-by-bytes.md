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

## Rules in 0.3.0

### Moves

A move replaces one replica by another in the same region. A group has one at a time.

1. `COPYING`: the target is added as a learner and catches up completely.
2. `SWAPPING`: the voters change by joint consensus.
3. The source is deleted once every new voter is gap-free past the final configuration entry.

Each step needs the two other regions in sync and, unless it replaces a lost disk or a failed broker that is being decommissioned, no permit on their replicas. The swap also needs a target that has no permit and is not degraded. Such a replacement cancels the group's other move. A cancelled move removes the learner, or completes if the swap has already happened. Moves continue after a controller failover.

| Task | What to do |
| --- | --- |
| Add a broker | Start it with a new id. Rebalancing fills it. |
| Remove a broker, alive or dead | `stretchlog broker decommission ID` |
| Replace a disk or a controller | Start the node with its id on an empty directory. |
| Rebuild a region | Start all its nodes on empty directories. |
| Change a node's address | Restart it there. After a controller moves, update the configuration of the other nodes at their next restart. Move one controller at a time: a node that starts with no current controller address, or was cut off while all three moved, is refused. |

Nothing is replaced on a timer: a broker that is merely down keeps its replicas.

**Rebalancing** starts when a region has been uneven for `controller.rebalance_delay_ms` (60 s), with `controller.max_rebalance_moves` (32) moves at a time. Leadership follows the replica. No move starts while a permit is open, a broker is degraded or a partition is out of sync.

| The region | Uneven means | Replicas move until |
| --- | --- | --- |
| Has a mean of 100 kB/s written or read, or 50 MB stored, per broker | A broker's written, read or stored bytes, or its replicas, exceed the mean by 20% | 8%, or no single move improves the balance. Stored bytes are those on disk, after compression. Written and stored bytes count most, and replica counts least. A replica moves at most once in ten delays. |
| Is idle, or below feature level 2 | Brokers differ by 30% of their mean weight. A replica weighs 1 plus its rate of log entries relative to the mean. | 10% |

A topic that sets `stretchlog.brokers.per.region` is first spread evenly over that many brokers, and stays so. Rebalancing leaves 15% of a target's volume free, and at least twice the space at which it counts as full. A requested move is refused if it and the moves in progress would take over 90% of the space that the target has until it is full, and decommissioning prefers the brokers that pass this test. The sizes are measured four times per delay and at least once a minute; until then a new controller leader takes them for 0.

**Audit.** Each leader compares its real Raft configuration with the metadata within a second of a change to either, and every 30 s. Status counts the differences as `driftCount`, and voters that are not one per region as `misplacedCount`. The controller repairs them with the steps of a move.
