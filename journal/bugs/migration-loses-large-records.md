# A migration stopped at one large record and looked complete

Script: `migration-loses-large-records`. Found by an independent model tester of groups and connectors. It also covers K11.

One record of 2 MB failed MirrorMaker's only task, so no topic was copied any further. The guide's test of completeness passed, because it looked only at the target: MirrorMaker translates every later group offset to the last copied record, which gives a lag of 0.

The example configuration now raises the producer's `max.request.size` to the largest batch that Stretchlog accepts. That alone only narrows, since any refused record fails the task. So the guide's test is now `migration verify`, which compares both clusters. It assumes that an equal last record implies the earlier ones.

K11 is the opposite end: records that a shorter default retention deletes after they arrive. MirrorMaker never copies a setting from `server.properties`, whatever `use.defaults.from` says (`MirrorSourceConnector`). `migration check` already calls that a blocker, and `migration verify` compares the first retained records.

Reading MirrorMaker's offset syncs was rejected, because their format is internal. Record counts differ legitimately after duplicates and compaction. If a copy stops between two records with the same timestamp, key and value at a partition's end, the comparison misses it.

Test: `MigrationTest.consumersContinueWithoutAGapAfterMirroring`.

That assumption was wrong; see [migration-verify-compares-all-records](migration-verify-compares-all-records.md).
