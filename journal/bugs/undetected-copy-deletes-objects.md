# An exact copy of a stopped cluster deleted its original's objects

Script: `undetected-copy-deletes-objects`. Found by reading the ownership rules, and confirmed in 2 of 2 runs.

- **Showed as:** a snapshot of every volume started at the same addresses, and deleted a tiered topic. The original then lacked its evicted records in all three regions.
- **Cause:** the copy has the disks, configuration, peers and buckets of a restart, so it became the owner. An owner could delete every object.
- **Fix:** after a start of the whole cluster, the owner deletes only objects that it has uploaded since. `remote-storage release-deletions` ends that hold. It needs feature level 3.
- **Test:** `DeletionHoldTest`, and the first step of `system-tests/object-storage/restore`.

## Options

While the original is stopped, it writes nothing, and a copy has exactly the inputs of a restart. So whatever a restart deletes by itself, a copy deletes too. Only the chosen option was built.

| Option | Why not |
| --- | --- |
| Each start writes a marker with its parent, and a second child proves a fork | The second child appears when the original starts, which can be after the copy has deleted everything. The owner record already is such a marker. |
| Use every node's evidence of a copy | An exact snapshot has none |
| Hold deletions for some days | It postpones the loss, and the duration would need a setting |
| Hold all deletions until a command | The buckets grow without a bound meanwhile |
| Also delete earlier objects that the original's `retention.ms` would expire | It needs each topic's settings as of the stop. The original then finds a gap without timestamps at its log start, which its own retention does not pass. |
| Copy the earlier objects to a new prefix | It doubles the bucket at each start, and nobody may delete the old prefix |
| **Hold only the earlier objects** | Chosen. Each start retains at most the size that the bucket had then. |

## Mechanism

| Question | Answer |
| --- | --- |
| What is a start of the whole cluster? | A controller leader's first change, if the metadata has the registration of neither its process nor any connected one. Incarnations are random, so no copy has one until such a change. The change records its version and a random id. |
| Where is the hold? | In the owner record, set by the conditional write that advances it past that version. It survives restarts and empty disks. A broker that was the owner before that version has run throughout, and does not set it. |
| Which objects are later? | Those whose upload id starts with 32 bits of that id. No clock is compared, and the name's format is unchanged. An earlier object matches with a probability of 2^-32, separately in each region. |
| Can the original rely on a later object? | The id is used only once the record has it. From then on the original is `not_owned`, and evicts nothing. |
| Why not release by `claim --replace-owner`? | That was the first version. A claim erases the record's position, so any copy that polls first becomes the owner. A routine step must not open that window. A release keeps the position. |

## Cost and limits

- Each start of the whole cluster, as after a backup, needs one command per region. Until then, deleted and expired records from before it stay in the buckets; consumers cannot read them. `status`, the log and `StretchlogDeletionsHeld` say so.
- If two controllers and all brokers of a region start before any surviving node connects to the leader, that region has a needless hold.
- A deleted topic's later objects also stay if 10,000 earlier ones precede them in the listing.
- An original that starts after its copy has run is `not_owned`, as before, until it claims the buckets.
- A claim or a release says that no other copy is needed. After a claim, the first cluster to advance the record has no hold, as the restore runbook needs.
- A process that resumes from a memory snapshot keeps its incarnation, and is not covered.
