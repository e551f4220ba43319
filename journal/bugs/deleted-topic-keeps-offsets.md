# A topic that was deleted during a failover kept its offsets

Script: `deleted-topic-keeps-offsets`. An independent model tester of groups and connectors found it.

74 s after the deletion, up to 26 of 48 groups still had the old offset.

**Cause.** Only a running coordinator applied a deletion.

**Fix.** At its load and once a minute, a coordinator lists the topic ids with offsets that its image lacks, refreshes its metadata from the controller leader, and deletes the offsets of those that are still missing.

**Alternatives and limits.** Deleting by the stored image alone would erase the offsets of topics that are newer than it; a test covers that.

**Test.** `OffsetRetentionTest.successorDeletesTheOffsetsOfADeletedTopicOnceAControllerConfirmsIt`. The script exits with 0 ("0 of 48 groups still have an offset 74 s after the topic's deletion"). With `--control` it exits with 0.

**Cost.** Without a controller leader such offsets stay.
