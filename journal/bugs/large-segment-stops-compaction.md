# A large segment file could not be compacted on a full disk

Script `large-segment-stops-compaction`, found by an independent model tester of storage.

- **Showed as:** with `segment.bytes` of 1 GiB, a broker stayed full with 859 MiB of segments, of which 287 MiB were live.
- **Cause:** a rewrite frees nothing until it has copied a whole file, and [may use only 256 MiB](full-disk-stops-compaction.md) of a full disk's reserve.
- **Fix:** files of a compacted topic, and so its rewrites, have at most 128 MiB. `segment.bytes` still determines the uncompacted head.
- **Rejected:** letting a rewrite use the whole reserve, which the WAL needs and which is still below 1 GiB.
- **Test:** `PartitionSettingsTest.fileOfACompactedTopicFitsIntoTheReserveThatARewriteMayUse`. The script passes with and without its trigger.
- **Cost:** up to eight times as many files for such a topic.
- **Remains:** a file from before this release, or from before the topic was compacted, is not split.
