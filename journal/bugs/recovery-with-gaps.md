# Recovery from a survivor with a gap

## Problem

A replica with a gap votes, so it can be the only survivor. The recovery discarded the only holders of the gap without
saying so. Consumers got empty responses there for ever, no replica got in sync, and so no permit was granted.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Advance the log start past the gap | Deletes the surviving records before it |
| A log entry that lists lost ranges | Needs a new feature level, and a leader before it applies |
| Cover the gap without records, as compaction does | Chosen. No format changes, and backfill copies the empty range. |

- A gap at the end of the log leaves a consumer below the end offset, so it ends with an empty batch.
- The gaps are durable before the voters are forced. In the other order, an interrupted recovery would have a leader
  and no longer qualify.
- Damage can show only when the new replicas copy the survivor. The command therefore also abandons ranges that every
  member reports as missing.

## Result

On a local cluster, the survivor lacked offsets 1,077 to 100,099, the end of the log. The plan listed them. Afterwards
`kcat -e` read 1,077 records and exited. After ten more were written, kcat in all three regions, a Java group consumer
and kafka-python each read 1,087.
