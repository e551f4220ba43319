# An outage of the only compacted replica lets retention delete live keys

Script: `outage-permits-uncompacted-deletion`. Found by an independent model tester of [the fix for uncompacted leaders](uncompacted-leader-deletes-by-size.md). Fixed from feature level 2 by the [replicated intent to compact](../compaction-intent.md).

- **Shows as:** the leader has missed a compaction, and a follower has copied its log after a disk's replacement. Both exceed `retention.bytes`. The third region is cut off for 12 s, and all regions lose a live key.
- **Cause:** the leader ignores a voter that does not answer, so every log that it sees exceeds the limit.
- **Failed attempt:** requiring each voter's answer. Retention by size then stops in every partition while a region is down, so the other two regions' disks fill and their writes stop. Three cases of `ExpirationTest` failed, with logs of 111 and 250 KB under a limit of 50 KB.
- **Variants, by reading:** the only compacted replica is also ignored while it is full or has a gap, if an uncompacted follower has more of the log.
- **Not built:** remembering each voter's last answer, and adding the bytes appended since. A restart or a change of leader forgets it unless it is replicated, which changes the format.
