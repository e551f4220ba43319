# A small OffsetFetch exhausted the heap

Script: `repeated-group-exhausts-heap`. An independent model tester of guards and input found it.

A 10 KB request that named one group 2,000 times stopped the broker.

**Cause.** Every entry was forwarded at once, and every result kept.

**Fix.** The gateway merges repeated groups, topics and partitions, forwards 1,000 groups at a time, and gives the rest a retriable error once it has 16 MiB. Coordinators hold at most 32 MiB of large read responses per broker (`ResponseBudget`). The same mistake elsewhere: a write is serialized only up to its size limit (each record repeats the group id), ListGroups' filters are limited to 4 KiB (each shard gets a copy), and LeaveGroup drops repeated members (each was logged).

**Alternatives and limits.** Removing only equal entries is not enough: entries that differ in one partition, or one partition that is repeated, multiply the response too.

**Test.** `GroupRequestLimitsTest.offsetFetchReturnsARepeatedGroupOrPartitionOnce`, `concurrentLargeReadsBeyondTheBudgetGetARetriableError`, `refusesListGroupsWithLargeFilters`. The script exits with 0 ("OffsetFetch: 804224 response bytes; brokers that stopped: []; []"). With `--control` it exits with 0.

**Cost.** A repeated group has one result. Many concurrent large reads get `COORDINATOR_LOAD_IN_PROGRESS`. The gateway's limit is per request, not per broker.
