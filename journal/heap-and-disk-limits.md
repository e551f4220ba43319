# Runs at the limits of heap and disk

Local clusters with one broker per region, peer TLS, ZGC with 819 MiB, light clients and tmpfs, after [the heap's budgets](bugs/accepted-partitions-exhaust-heap.md). Each is one run. Other jobs saturated the cores, so the waits are upper bounds.

## The most replicas that a broker accepts

13,000 partitions, against a limit of 13,977. Region `a` is cut off for 25 s.

| Load | Result |
| --- | --- |
| 7,500 messages/s of 1 KB | No collapse: after the heal, `b` and `c` kept writing, and waited up to 8.5 s. `a` resumed after 7 s, but had not worked off its backlog 45 s later. The load average was 180 on 32 cores, and writes had waited 19 s before the cut. |
| 3,600/s of 8 KB from 150 producers, above the capacity of links of 80 Mbit/s | The live heap was 318 and 325 MiB before the cut, 404 and 399 at its end, and 408 and 405 at 25 s after the heal, in `a` and `b`. ZGC stalled 142 allocations in `a`, and 19 in the others. |

## Overload of the disks

A preloaded library limited each process to 20 MB/s of writes, which carries about 420 messages/s of 20 KB. There were 300 partitions, and 800/s were offered.

| Run | Result |
| --- | --- |
| 100 s of overload, with `a` cut off from second 70 to 90 | About 400/s outside the cut, and no node was judged. All 104,867 acknowledged messages were verified; 30,492 sends failed in a backlog of up to 260 s. At most 348 MiB of heap after a major collection, 1.0 GiB resident, and 197 descriptors at the end. |
| 75 s, with the cut at second 45 | One broker judged its disk slow for 5 s before the cut, although all three had the same limit. |

**In both runs the survivors acknowledged little for about 14 s after the cut.** In the second, 183 of a survivor's groups had no leader for 10 s, while its WAL completed 3 to 26 writes a second at a storage pressure of 1. By reading, `FlushScheduler.reportDurableWrites` withholds every durability report under backpressure, also those of terms and votes. The simulator has since shown that, and they are [now reported at once](bugs/backpressure-repeats-elections.md); commits still wait for the same backlog. The library, which queues all of a process's writes in one FIFO, may contribute.

## Not run

Groups, producers and connections at their limits together with the replicas.
