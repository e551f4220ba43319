# Whose clock decides what expires

## Problem

Retention, the tombstone horizon and the expiry of group offsets read the leader's wall clock, and `min.compaction.lag.ms` each replica's. A leader 30 days ahead deleted everything in all regions at its next sweep. A slow clock is as destructive, only later: a commit time, tombstone mark or LogAppendTime from the past expires as soon as a correct clock reads it. `ExpirationTest` and two tests of `CommittedOffsetsTest` fail on `6a85a4c`.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A follower confirms each deletion by a request | A new message, so nothing improves at feature level 0; and one protocol for each kind of deletion |
| Monotonic clocks | They restart with the process, and records' timestamps are wall time |
| Heartbeats carry the wall clock, and each region has one vote | Chosen. One field, which the previous release ignores. |

`ClusterClock` gives two times, because the safe error differs. Deletion takes the second highest clock of the connected regions, so two have reached it. A new timestamp takes the median, or the later of two.

## Details

- The first idea stored a peer's offset from the local wall clock. A local jump would then have moved all votes until the next heartbeat. The reported value is kept as it is; its age only delays a deletion.
- LogAppendTime never decreases, so one stamp from the future would pin a partition there. A disconnected region therefore keeps its vote for timestamps, advanced by the monotonic clock. It never votes for a deletion. [A restart](bugs/log-append-time-pinned.md) and [an isolation](bugs/slow-clock-expires-fresh-records.md) once lost that vote.
- Within 5 s of the median, a broker stamps with its own clock, which has better resolution than heartbeats.
- The coordinator library has one clock for stamping and for expiry. It gets the stamping time, and its expiry timer waits until two connected regions confirm that.
- While only nodes of `6a85a4c` are connected, the local clock decides, as it did. Otherwise the first upgraded region's leaders would stop retention until a second region upgraded. That [lost records](bugs/clock-beside-previous-release.md), and was reversed.
- Retention now waits for a slow clock while the third region is down. That costs disk, not records.

## After a pause

A broker that resumed after 8 s took its peers' last heartbeats for their present clocks. Both votes were then 8 s early, and outvoted the correct local clock. A model tester found it through
transactions that were aborted too soon. Adding each heartbeat's age would not do, because those that waited in the socket arrive after the pause. So a vote is now extrapolated from the last heartbeat
whose round trip was under 2.5 s. The time for deleting data still uses the reported values, for which early is the safe side.
