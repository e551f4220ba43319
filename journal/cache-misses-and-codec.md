# Compression, cache misses and allocation

**Problem.** At full size a message cost the servers 320 µs, and at 133,000/s on one broker per region 110 µs, against a floor of 22. This entry covers the work per message.
[Fetch pacing](fetch-pacing.md) covers the requests.

## Profiles

async-profiler with `-XX:+DebugNonSafepoints`, as shares of one broker's samples. Both have the new Fetch pacing.

| | Full size: JSON, with the codec's reuse | 133,000/s: random bytes, tmpfs |
| --- | --- | --- |
| zstd | 21% | |
| Polling, receiving and waiting | 10% | 11% |
| Sends to clients and peers | 7% | 10% |
| Writes to files | 4% | 7% |
| The collector's threads | 7% | 3% |
| The largest Java method | 2.1%: a connection's attachments | 1.4%: the producer table |

The fixes of 0.3.1 are not in these figures to any extent. In a smaller run the collision guard had 0.3% of the samples, and no other new check was among the 45 largest methods.
CRC32C had about 1% in all, so removing a repeated checksum was not tried.

## Method

The hosts' noise exceeds these gains. So the three brokers of one cluster ran three variants at the same time, and the variants rotated through the regions in three runs, on an otherwise idle 32-core machine.
Figures are thread CPU times in thousandths of a core, without the JIT compiler. This resolves about 2% of a broker at 133,000/s. In the full-size shape it resolves only about 5%, because the loops of some brokers left their shared thread, which cost them 10 to 30%.

## Changes

The full-size shape gives each of three brokers 4 cores, 4,400 JSON messages/s, 500 replicas, 333 producers and 100 consumers:

```sh
harness/capacity.py workloads/capacity.properties stretchlog --rates 13300 --step-s 16 --region-cores 4 --broker-heap 3g --set warmup.s=28 \
    --set topics=25 --set partitions.per.topic=20 --set groups=100 --set values=freight-json --set light.threads=2
```

| Change | Load | Threads | Without | With | Of a broker |
| --- | --- | --- | --- | --- | --- |
| Block compression reuses its contexts and buffers | Full-size shape | Compression | 99, 94, 101 | 92, 85, 88 | 1% |
| A short loop loads a write's batches before they are encoded, so that its cache misses overlap | 133,000/s | Segment writes | 745, 284, 279 | 720, 259, 244 | 0.7% |

The first gain is near the noise: another broker without the change took 84 in the second run. Those threads had made 37% of a broker's allocations, and now allocate little but their output. Alone, a reused context
compresses blocks of 8 KiB in 3.6 µs per value instead of 6.2, and blocks of 128 KiB in 2.8 instead of 3.0. The second change was measured together with the temporary objects below, which do not run on that thread.

## What failed

At 133,000/s. The hosts took up to 6 cores, and the first run of the first two rows was overloaded.

| Attempt | Threads | Without | With | Verdict |
| --- | --- | --- | --- | --- |
| Prefetch a group's objects: each replica has arrays of its 12 Raft objects and 34 objects of the apply path, and loads them all before their use | Replica loops | 1288, 1489, 1587 | 1226, 1467, 1556 | 2% of those loops, for reflection over 30 classes. Not kept. |
| Fewer temporary objects: reused WAL builders and merge buffers, no varargs in the Raft codec, an early exit from the collision guard, attachments in an array | Replica and core loops | 1798, 2071, 2207 | 1874, 2066, 2210 | No gain, nor in the client loops or in the full-size shape. They were about 12% of the allocations. Not kept. |
| The JVM's default inlining limits | All | 4220, 4056, 4259 | 4250, 4000, 4060 | Within the noise, and the compiler took 0.1 cores more |
| `ZYoungCompactionLimit=60`, `ZAllocationSpikeTolerance=1` | All | 4220, 4056, 4259 | 4154, 4087, 4264 | No gain |

Cheaper link compression was timed alone, with 50 topics and two values per frame, on a busy machine. In the full-size shape none of these variants showed a gain beyond the noise, so none was kept.

| Level, window, hash table | Ratio | µs to compress and to decompress a value |
| --- | --- | --- |
| **1, 512 KiB, default** | 2.66 | 8.3 to 8.7; 3.4 to 3.5 |
| 1, 128 KiB, 2^13 | 2.63 | 7.7 to 8.1; 3.2 to 3.3 |
| 1, 64 KiB, 2^12 | 2.57 | 7.5 to 7.6; 3.2 |
| -1, which leaves literals uncoded | 2.12 | 5.1 to 6.7; 1.7 to 2.2 |

Level -1 would also add a quarter to the WAN bytes, and so miss their target on `small`.

**Wrong guess:** that the replica loops mostly wait for a chain of misses through a group's long-lived objects. The remaining samples are on what changes: the slot of the entry ring, the
producer's state, the write buffer's list and the tail cache's chunk. No fixed list can prefetch those.

**Wrong guess:** that [the collector sets the p99](capacity-profile.md). With the small initial heap, young collections run every 1.5 to 3 s, against every 5 s with a fixed 6 GiB.
The last step's p99 was 106 and 103 ms with the former in two runs, and 102 to 139 ms with the latter. A `HeapSizer` that left eight collection times of allocation free halved the
collector's threads, from 0.31 to 0.38 cores to 0.14 to 0.20. But the total stayed at 103 to 107 µs against 102 to 106, and while the heap grew the p99 was 243 to 264 ms against 111 to 126. It was not kept.

The first run on a fresh machine was overloaded in two of three series, once with each kind of heap. Its writes to tmpfs took up to three times the usual CPU, and the host took 2 to 5 cores.

## What stands in the way

- **133,000/s:** with a fixed heap and the mixed JVM options above, the three steps that lost under one core to the host took 96 to 101 µs with a p99 of 114 to 121 ms. The targets of 90 µs and 100 ms are missed. Sockets and files take over a quarter, and the
  rest has no Java method above 2%.
- **Full size:** zstd is a fifth. It runs ten times per message: on two links in both directions, and on three replicas to compress and to verify. A link's frames hold about two messages, so
  it builds new entropy tables for each; twelve per frame would cost under half as much per message, but wait longer. Compressing once at the gateway would need [dictionaries as replicated state](link-compression.md).
- **Produce requests** do not fall: a producer sends each of its ten brokers 13 messages a second, which a linger of 5 ms cannot batch.
