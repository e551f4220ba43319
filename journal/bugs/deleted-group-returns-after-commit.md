# A deleted group's offset returned

Found by an independent model tester.

- **Symptom:** a group was deleted right after a transaction had committed its offset. OffsetFetch then returned that offset again.
- **Cause:** the library never sees pending offsets, so its deletions left them, and the marker wrote them. OffsetDelete had the same
  mistake, and so had a topic's deletion, after which the recreated topic's offset was `UNSTABLE_OFFSET_COMMIT`.
- **Fix:** all three delete the matching pending offsets, as in Apache Kafka. A group that has only those is deleted too.
- **Tests:** `TransactionalOffsetsTest.markerDoesNotRestoreADeletedGroup`, `...ADeletedOffset` and `recreatedTopicHasNoPendingOffset`.
- **Cost:** each deletion decodes the shard's pending offsets. A coordinator that has missed a topic's deletion may keep them until
  their transaction ends; they have the old topic's id, and are never returned.
