# `migration verify` accepted a missing prefix and a deleted offset

Id: `migration-verify-accepts-loss`. Found by an independent model tester of the migration's fixes.

- **Showed as:** exit code 0 although the copy lacked its first records, or although a group had an offset in Stretchlog that had been deleted in Kafka.
- **Cause:** any `retention.bytes` excused everything before the copy's first record, whatever the sizes. Groups were listed only in Kafka, and MirrorMaker does not copy a deletion.
- **Fix:** `retention.bytes` excuses nothing, and the finding names the missing range. Groups are listed in both clusters. An offset past the copy's end, which had no upper limit if the group was at Kafka's end, is a blocker too.
- **Rejected:** excusing a copy that is at its limit. MirrorMaker writes uncompressed, so that copy can lack most of what Kafka retains. Kafka's API does not give the stored size of a suffix.
- **Test:** `MigrationTest.consumersContinueWithoutAGapAfterMirroring`, with Apache Kafka. Its earlier steps had left their findings in place, so the later checks of the exit code could not fail; each step now undoes its fault.
- **Cost:** a topic at its size limit needs a higher limit during the copy, or a deletion in Kafka. A group that exists only in Stretchlog is a blocker.
