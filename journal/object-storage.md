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

### Smaller decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Source of an upload | Batches that are read, verified and encoded again | Copying stored blocks would save CPU, but needs a second path for raw segments and for ranges that start inside a block |
| Block size | 480 KiB | Two fill a default fetch. At 512 KiB the second one is cut, and the next fetch decodes it again. |
| Corrupt objects | An empty `KEY.corrupt` beside it | A list on the disk would be lost with it, and the next empty disk would adopt the object |
| A gap while the bucket fails | Only a gap at the log start waits for the listing | An empty disk must not copy 30 days. A returning disk missed only what its bucket lacks too. |
| Formerly compacted range | Stays on the disks | Replicas differ there, and a missed pass must be able to rewrite it |
| HTTP client | The SDK's Apache 5 client | It has a connection pool of a chosen size. `HttpURLConnection` keeps five connections unless a system property says otherwise. |
| Credentials | One file, and never the SDK's chain | The chain queries a metadata address |

## Tests

| Test | Covers |
| --- | --- |
| `TieredLogTest`, `BucketFaultTest`, `ObjectFencingTest` in `simulator` | One schedule each, with a simulated bucket |
| `TieredScheduleTest` | Random schedules; `-Dtiered.seedCount` |
| `ObjectFormatTest`, `EvictionTest`, `S3ObjectStoreTest` | Format, catalog, and the classification of S3's errors |
| `system-tests/object-storage/run`, `measure` | Real processes, SeaweedFS and librdkafka. Not in CI. |

Twelve rules were each removed once, and a test failed for each: validity by epoch, the refresh before a deletion, the instance id, the metadata
position, the proof before a recovery abandons a range, the owner check before a loss, that a failure is no loss, the check before an eviction, the
marker of a corrupt object, that an unavailable lookup is no miss, counting an offset once, and the wait for a listing. These are not yet planted bugs.

One run of `stretchlog bench` with Java clients, 30 tiered partitions, a wiped broker and a replaying group passed its checks of 120,065 messages.

The first run on real processes read nothing from the bucket: the memory tail still had the whole history.

## Measurements

`system-tests/object-storage/measure 100`, with the cluster, three SeaweedFS servers and the clients on four cores of a machine whose load
average was over 50. **The times are not reportable figures.** Records have 1,000 bytes and compress to a quarter.

| Measure | Three runs | Target |
| --- | --- | --- |
| Rebuild of a wiped broker with 100 MB of history | 13.9, 12.8, 11.5 s | |
| The same with 1,000 MB | 11.5, 12.8, 12.1 s | At most 20% more |
| Four `curl`s on whole objects | 487, 525, 538 MB/s | |
| Replay by four `kcat`s, in bytes of records | 249, 302, 302 MB/s | |
| The same, in bytes of objects | 64, 78, 78 MB/s | 70% of the server's rate: missed, at about 14% |
| Live p99, idle and during the replay | 104 to 111 ms; 225 to 371 ms | 10 ms more: missed, on shared cores |
| Requests per stored GB that is read | 539 to 547 | |

A rebuild is mostly the start of a process, and 21 objects say little about 30 days. By arithmetic, 500 replicas of 280 objects need 500
listings, 16 at a time: seconds. The records that are not yet uploaded then dominate. They are up to `segment.bytes` per partition, 34 GB on
average for 500 busy ones, so ten minutes need 57 MB/s of backfill before compression.

The replay has not been profiled. Repeat it with separate cores for the broker, the server and the consumers before changing anything.

## What remains

- An independent test, above all of a restored copy, a replaced process and a recreated topic. Real processes have had none of these three.
- The replay targets, measured on an idle machine.
- The release: remove the property, show `remote-storage` and `--object-storage`, move the manual to `docs/`, add the module `s3` to the architecture,
  merge the alerts into `alerts.yml`, and let `migration check` and `TopicConfigKey.isOnlyStored` know the settings. `upgrade finalize` must list the topics whose
  stored `remote.storage.enable` takes effect.
- The chart has no value for the credentials. They fit into `secrets.clientSecurity`, which is untried. `.ci/run` does not install SeaweedFS, and
  `system-tests/object-storage/run` takes three minutes.
- No test has used AWS itself, TLS, transactions, or more than 30 tiered partitions. `Simulation` has no tiered topic.
- A topic can be tiered although no region has a bucket. `remote.storage.enable` as a cluster-wide topic default would make the creation of compacted topics fail.
- `EARLIEST_LOCAL_TIMESTAMP` answers with the log start. Sizes in `top` and the rebalancer count only the disk.
- A move does not wait for other regions' buckets.
- A partition refuses seals at 16,384 unexpired epochs, without an alert. Unlimited retention reaches that after as many changes of leader with writes between them.
- A copy at the same addresses in a separate network, made without `--new-cluster`, takes over the buckets if the metadata has not changed since its backup.
  Brokers could refuse to advance the owner record from a directory that is an unverified copy.
- A recovery that abandons common gaps ignores a member on a lost disk, whose region's bucket may have the range, until its successor has joined.
