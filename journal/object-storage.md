# Object storage

[The manual](../docs/object-storage.md) describes the feature.

## Problem

At the target's rate, 7 to 30 days of retention need 8 to 35 TB on each broker's volume. A broker that loses its volume copies all of that
across the WAN, for an extrapolated 5 to 76 hours, and meanwhile the loss of another region stops its partitions.

## Design

Each region uploads its own replica's records to its own bucket, so tiering adds no WAN traffic and no shared credentials.

| Invariant | Mechanism |
| --- | --- |
| An object is used only if it belongs to the replica's history | `UploadEpochs` |
| A key never has two contents | A random upload id in the name |
| A segment leaves the disk only after its objects' indexes and the owner record have just been read | `SegmentEvictor` |
| Objects are deleted only below the committed log start or with their topic, and only by the owner | `RemoteTier.deleteIfConfirmed`, `Bucket` |
| Only a missing or corrupt object in a bucket with an owner record is a gap | `ObjectReader.confirmLoss`, `ObjectLister` |
| Produce, elections and reads from the disk never wait for the bucket | Separate queues and threads. While the bucket fails, `TieredLog` does not cover its offsets, so reads take the path of a gap. |

A replica of another topic has no `ReplicaTier`, and its log is not wrapped. It pays one test for null per sweep, and three per control entry.

### Fencing

Committed records never change, so two uploaders of one history are harmless. The danger is an object of another history: a single-copy
recovery or a restore reuses offsets, and the bucket survives both.

| Option | Raft state | Cost |
| --- | --- | --- |
| A list of all objects | 40 KB per partition at 30 days | 600 MB of snapshots before a returning region votes |
| Each uploader draws an id, and asks the leader to confirm each object, with its term as proof of their common history | 16 bytes per start of a replica | A new request with retries. An object is useless between its upload and the confirmation. A full follower gets no entries, so it depends on a snapshot to free its disk. This was the plan. |
| **The leader seals the records first**, by an entry with a random id for its term. An object names that id. | 16 bytes per leader that has sealed | One entry per `segment.bytes` or six hours |

A seal is appended with `proposeAsLeader` and is never forwarded, so all seals with one id lie in one leader's log. By Raft's log matching,
two replicas that have applied one of them hold the same records before it. So an object is valid if it ends at or before the last offset that
the reader has seen sealed with its id. An upload then needs no other node. The id must not outlive the term: a seal that its leader has
lost can survive on another replica, and a single-copy recovery can commit it there.

`model/objects.pml` checks this, and the order of a deletion (select, check, delete), across one fork: 1.6 million states for a recovery and
1.7 million for a copy that runs beside its original. Each of its six planted bugs fails. It has four entries per history and one object.
It abstracts Raft as an atomic log, and the owner record as a check that a copy fails.

The model also shows a limit. An abandoned replica that pauses between its check and its deletion can delete objects below a log start that
the old history had committed and the survivor lacks. The region then repairs them from the survivor's.

Uploads do not wait for the last stable offset: a committed batch does not change when its transaction ends, and aborted ranges are replicated state.

A partition keeps 16,384 epochs. It used to stop sealing there, which would have filled the disks. It now drops the epoch with the fewest offsets.
That only makes objects invalid, which is always safe: catalogs keep them, and an empty disk copies those records. Trusting every object below some offset
would avoid the copy, but would adopt an abandoned history's.

### The catalog

The plan stored only merged ranges, and listed each partition after every start. A replica was then "unverified" until it had listed,
retention needed two granularities, and the gate needed a third state. Instead each replica stores its objects' descriptions, 56 bytes each, in
pages of the checkpoint file (`ObjectCatalog`). It restarts, counts as in sync and applies retention without its bucket. The catalog is only a
cache of the listing, so adoption need not wait for it to be durable, and removing an entry is always safe: a gap is listed again each minute.

The price is heap, by arithmetic about 200 bytes per object: 28 MB for 500 replicas of 280 objects, against 7 MB in packed arrays.

Eviction could have been `deleteBefore` with a second start offset. Repair would then need a path from another region straight to the
bucket. With segments evicted in place, a lost object is an ordinary gap, and backfill, the gate and recovery need no second mechanism.

### Ownership

The object `owner` has the cluster's instance id and the position of its newest metadata, which brokers advance with `If-Match`.
The instance id replaces the planned list of controller addresses, and keeps a drill's copy from changing anything. The position
catches a restore in place, which would otherwise take the topics that were created after its backup for deleted ones. A topic gets no
object until the record has its creation.

A missing record is not claimed automatically. A misspelled bucket would otherwise start the copy of the whole history.

A copy at the same addresses has the same instance id, and its metadata can descend from the record. Options, compared by reasoning:

| Option | Result |
| --- | --- |
| A broker whose directory is an unverified copy does not advance the record | The mark ends once it has caught up, and an empty disk never has it |
| The owner renews the record, and a starting broker waits for silence | A periodic write, a delay at each start, and the copy takes over during any outage of the original's region |
| **A controller that leads from a copied directory, before it has met another leader, records that in the metadata** | Survives restarts and wipes. It needs evidence of the copy. It is wrong, but safe, if one moved controller is elected first after a full stop. |
| **A running owner marks a record that another history has advanced as contested.** Nobody deletes in the first minute of a process, claim or branch. | Needs no evidence. Both clusters stop uploading until a claim. Taking the record back instead could select metadata that a recovery has made incomplete. |

A copy without evidence whose original is stopped has the inputs of a restart, which must keep its buckets. So every start of the whole cluster [holds the deletion of earlier objects](bugs/undetected-copy-deletes-objects.md).

### Counting a region as a copy

An independent test found no loss, and three answers that counted a replica whose bucket lacked its records.

| Answer | Cause | Fix |
| --- | --- | --- |
| A broker without its `remote_storage` section was in sync | Its catalog still covered the gaps | The catalog is cleared, so it copies the records |
| The gate opened at the claim of an emptied bucket | The state was healthy before the listing | Brokers report the replicas that have not listed and repaired since the start or the claim |
| `status` said that the only region with the history could be lost | Only the gate looked at buckets | Both use `NodeReports.mayLackObjects` |

A recovery also abandoned a range while a lost disk's bucket had it. Waiting for that region's answer exposed a second defect: the successor was never added
while the other replicas had gaps. For a tiered topic it now becomes a learner at once.

### Smaller decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Source of an upload | Batches that are read, verified and encoded again | Copying stored blocks would save CPU, but needs a second path for raw segments and for ranges that start inside a block |
| Block size | 480 KiB | Two fill a default fetch. At 512 KiB the second one is cut, and the next fetch decodes it again. |
| Corrupt objects | An empty `KEY.corrupt` beside it | A list on the disk would be lost with it, and the next empty disk would adopt the object |
| A gap while the bucket fails | Only a gap at the log start waits for the listing | An empty disk must not copy 30 days. A returning disk missed only what its bucket lacks too. |
| Formerly compacted range | [Uploaded as it is](bugs/compacted-range-is-never-tiered.md), from feature level 3 | It first stayed on the disks, so that a missed pass could rewrite it |
| HTTP client | The SDK's Apache 5 client | It has a connection pool of a chosen size. `HttpURLConnection` keeps five connections unless a system property says otherwise. |
| Credentials | One file, and never the SDK's chain | The chain queries a metadata address |

## Tests

| Test | Covers |
| --- | --- |
| `TieredLogTest`, `BucketFaultTest`, `BucketGateTest`, `ObjectFencingTest` in `simulator` | One schedule each, with a simulated bucket |
| `TieredScheduleTest` | Random schedules; `-Dtiered.seedCount` |
| `ObjectFormatTest`, `EvictionTest`, `S3ObjectStoreTest` | Format, catalog, and the classification of S3's errors |
| `system-tests/object-storage/run`, `measure` | Real processes, SeaweedFS and librdkafka. CI runs the first. |

Twelve rules were each removed once, and a test failed for each: validity by epoch, the refresh before a deletion, the instance id, the metadata
position, the proof before a recovery abandons a range, the owner check before a loss, that a failure is no loss, the check before an eviction, the
marker of a corrupt object, that an unavailable lookup is no miss, counting an offset once, and the wait for a listing. These are not yet planted bugs.

One run of `stretchlog bench` with Java clients, 30 tiered partitions, a wiped broker and a replaying group passed its checks of 120,065 messages.

The first run on real processes read nothing from the bucket: the memory tail still had the whole history.

## Measurements

### Replay

`measure replay 1000`, with heaps of 2 GiB: four `kcat`s against four `curl`s, on 13 of 32 EPYC cores for the whole cluster, and tmpfs. Three
measurements ran side by side, and a timeout of 100 s ended half of the replays. The table has all that finished, before and after `RangePlanner` and
`S3ObjectStore.readBody`. The memory tail served 10 to 24%, which only the rate of records includes.

| Records | Version | MB/s of records | MB/s of objects | Share of the server's rate (target 70%) | Live p99 in ms, idle and in the replay (target +10) | Requests per stored GB |
| --- | --- | --- | --- | --- | --- | --- |
| Compress to a quarter | Before | 883, 891 | 194, 194 | 14%, 23% | 58 to 103, 70 to 100 | 494, 475 |
| | After | 861, 821 | 202, 195 | 16%, 17% | 69 to 97, 75 to 134 | 372, 346 |
| Random | Before | 663 | 507 | 28% | 67 to 114 | 404 |
| | After | 722 | 561 | 33% | 66 to 101 | 368 |

**Both targets are missed, and the changes gained no measurable throughput.** They save a quarter of the requests for compressible records. With more readers than the
cache holds, a simulated replay fetched each byte 2.9 times, and now fetches it under 1.3 times.

A profile on four saturated cores, with a heap of 768 MiB, gave about 3 ns of broker CPU per delivered byte:

| Threads | Before | After | Work |
| --- | --- | --- | --- |
| S3 | 32% | 31% | Reading and copying bodies fell from about 10 points to 3. The rest is about 4 ms per request in the SDK, which a thousand calls leave uncompiled. |
| Event loop | 22% | 22% | Half is the copy into the socket |
| JIT compiler | 16% | 19% | |
| Garbage collector | 13% | 12% | Ranges and large batches are humongous objects at this heap size |
| Decoding | 12% | 13% | zstd is under 3 points |

The wrong guesses were librdkafka's queue limits, the size of a fetch and the start of `kcat`: none changed the time. Each consumer gets about 1 MiB per 5 ms whether or not
the records compress, so the limit seems to be the serial path of one fetch, not the bucket. That and the live p99 have not been profiled on idle cores.
At a ratio of 4, 70% of the server's rate would be 0.6 to 1 GB/s per consumer.

### Rebuild

`measure rebuild 800 --partitions 40`, on four cores of a machine with a load average of 90. **The times are not reportable figures.** On the 32 cores above, the
small history took 8.8 to 12.2 s, and the timeout ended every run before the large one.

| History | Objects | Three runs |
| --- | --- | --- |
| 80 MB | 40 to 41 | 8.8, 12.8, 14.8 s |
| 800 MB | 185 to 207 | 8.2, 11.8, 11.9 s |

A rebuild is mostly the start of a process. By arithmetic, 30 days are 500 replicas of 280 objects, which need 500
listings, 16 at a time: seconds. The records that are not yet uploaded then dominate. They are up to `segment.bytes` per partition, 34 GB on
average for 500 busy ones, so ten minutes need 57 MB/s of backfill before compression.

## What remains

- The replay targets. Next steps: profile one fetch on idle cores, keep parsed indexes, decode ahead of the reader, and read ahead into the next object.
- The contest of a bucket has run only in the simulator, one side at a time, and `model/objects.pml` lacks it.
- No test has used AWS itself, TLS, a pod with a bucket, or more than 40 tiered partitions. `Simulation` has no tiered topic.
  Transactions had one manual run: after eviction and a wipe, both isolation levels read the right records.
- In the independent test, while both brokers of a region restarted on saturated cores, one replay did not finish in 50 s. The cause is unknown.
- A topic can be tiered although no region has a bucket. `upgrade finalize` does not list the topics whose stored `remote.storage.enable` takes effect.
- A move does not wait for other regions' buckets.
