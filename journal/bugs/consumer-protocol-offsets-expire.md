# Offsets of idle partitions expired during a short stop

Script: `consumer-protocol-offsets-expire`. An independent model tester of groups and connectors found it.

A consumer protocol group stopped for under a minute, lost the offset of an idle partition, and skipped 10 of 10 records.

**Cause.** Except in an empty classic group, the library counts the retention from the last commit, and spares only offsets whose topic has a subscriber at the instant of its check. An eviction or a region's outage has the same effect.

**Fix.** `StoredMembers` follows the subscriptions in the shard's records. When a topic loses its last subscriber, `OffsetRenewal` writes its offsets again with the present time, ahead of the departure in the log. They are ordinary records, so older releases read them.

**Alternatives and limits.** Renewing subscribed offsets periodically was rejected: it misses a consumer that runs only between two checks, and shortens the retention by the period. Rebuilding the record from an OffsetFetch would lose an explicit expiry time, and the replicated state alone would undo a commit in flight, so `ShardWriter` remembers its uncommitted records.

**Test.** `OffsetRetentionTest.retentionCountsFromTheDepartureOfTheLastSubscriber`. The script exits with 0 ("the group skipped 0 of 10 records"). With `--control` it exits with 0.

**Cost.** One write per offset when its topic loses its last subscriber, at most once a second.
