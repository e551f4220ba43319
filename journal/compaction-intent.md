# Replicating the intent to compact

## Problem

Replicas compact on their own, so their sizes differ. With two uncompacted replicas and an outage of the third, `retention.bytes` [deleted live keys](bugs/outage-permits-uncompacted-deletion.md). Four earlier fixes refined which voters' sizes the leader trusts. None could work, because the only replica that knew of the pass was the one that did not answer.

## Decision

From feature level 2, a replica commits `compact_through` before a pass. A replica that has not run that pass counts no byte below that offset: a later record can supersede any earlier one. Each deletion by size names the proposer's progress, and `apply` ignores it if a higher intent was committed first. So any replica may propose one, without asking another.

| Question | Choice | Rejected |
| --- | --- | --- |
| When does a replica repeat a missed pass? | Only while its log exceeds the limit | Always. Progress is not stored, so every restart would rewrite every formerly compacted log, and a raised `min.compaction.lag.ms` would be ignored without need. |
| Who commits an intent? | Any replica | Only the leader. While it backfills, no replica would compact. |
| What if intents arrive faster than the leader's passes end? | A replica above the limit proposes no intent until it has caught up, and first proposes its own deletion | Only the leader deletes. By reasoning, two followers can then keep it behind forever. |
| What about records from before level 2? | The leader asks all voters (`VoterSizePoll`), and without every answer counts only newer records | Counting them as zero, which doubles every limited topic after an upgrade. Declaring them compacted, which would compact topics that never had that policy. |

Below level 2 the former rule stays, because a region's outage would otherwise stop retention without a bound.

## Costs

- One entry of 4 to 11 bytes per pass that goes further than all before it. A replica without a quorum starts no such pass.
- A replica that cannot repeat a pass, because of a gap or a disk without a free byte, exceeds the limit by at most the compacted range. Retention by time and DeleteRecords still free that.
- Gain: no calls per sweep for a partition above its limit; there were two.

## Tests

`CompactionIntentTest`, and `ExpirationTest` at both levels.
