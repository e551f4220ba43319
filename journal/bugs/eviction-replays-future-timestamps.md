# An eviction replayed history, and three more ways for it to skip records

An independent model tester found the replay in [the first fix](eviction-skips-uncommitted-partition.md). The others were suspects of
[the second](eviction-skips-after-expired-offset.md), and were reproduced in simulation only.

| Case | Result before the fix | Test in `StartOffsetsTest` |
| --- | --- | --- |
| An old record with a timestamp after the assignment | A `latest` group read its history | The script; no lookup reads a timestamp now |
| A classic rebalance during the eviction | Refuted for one rebalance: the library's description keeps the assignments. Reproduced if a join interrupts it before its sync, which clears them. | `unknownPositionPreventsEvictionDuringARebalance` |
| Retention passes an offset after its lookup | The successor got an offset below the log start | `offsetThatRetentionPassesDuringTheEvictionIsRaised` |
| The log grows past an offset that was above its end | Evicted, although the owner had started elsewhere | `offsetAboveTheEndStaysInvalidWhenTheLogGrows` |

- **Cause:** all four ask at the eviction what only the assignment can tell: where the owner has started. Timestamps stood in for that.
- **Fix:** the lookups run at each assignment. The coordinator replicates the partitions whose offset was missing or outside the log, with the
  log's start and end. A position is known if the offset was valid, the owner has committed since, or the log starts at or behind that end.
  An eviction needs all positions of the stored assignment, and [their logs' ends](eviction-skips-after-commit-above-end.md). For 5 minutes after it, the same check raises a known position to the
  log start, and OffsetFetch waits for that. The cache, the prefetch and the search for a record are gone.
- **Lookups:** they cannot be avoided, because DeleteRecords can pass any offset. An outage causes three per group and partition instead of two, but they
  start at the eviction instead of meeting the elections, and an outage under 1.5 s causes none. At full size that is 750 per surviving
  broker; that was not measured. [Wide groups](wide-groups-stall-takeover.md) share them.
- **Cost:** two lookups per partition at every rebalance, at most 2,000 a second for one group. After an eviction, OffsetFetch takes one lookup
  longer, and after 1 s uses any replica's unconfirmed log start. It waits up to 45 s only for a partition
  [without any reachable replica](offline-partition-stalls-group.md). One record per group, at feature
  level 3. Below it, a new coordinator repeats the check, and records that have arrived since the assignment then count as older.
- **Remaining:** retention can pass an offset in the round trip between the check and the successor's Fetch, which names no group. The
  check starts up to 0.1 s after an assignment, so the log can grow past an offset in between. So it can past an owner's
  later commit above the end, which then counts as its position.

## Why a partition with older records and no offset still waits

Its owner is at the log start with `earliest`, and at the old end with `latest`. Only its ListOffsets request shows which, and that names no
group and goes to another broker. A silent owner may be either: a slow `earliest` one has not committed yet, and an idle `latest` one never does.
So either commit skips or replays for one of them, and without a commit a `latest` successor skips the outage's records.
