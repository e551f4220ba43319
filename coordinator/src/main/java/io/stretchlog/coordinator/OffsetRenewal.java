package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.transport.ClusterClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/**
 * Restarts the retention of a group's offsets when their topic loses its last subscriber. Except in
 * an empty classic group, the library counts from the last commit, so it would delete the offsets
 * of idle partitions during a short stop of their consumer.
 */
record OffsetRenewal(GroupCoordinatorShard shard, ShardWriter writer, ClusterClock clock) {
  /** Bounds the writes that a member can cause by joining and leaving. */
  private static final long MIN_AGE_MILLIS = 1_000;

  /** Returns the group's latest offsets of {@code topics}, with the present time. */
  List<CoordinatorRecord> createRecords(String groupId, Set<String> topics) {
    long nowMillis = clock.getTimeMillis();
    List<CoordinatorRecord> records = new ArrayList<>();
    var request = new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(null);
    for (var topic : shard.fetchOffsets(request, ShardRuntime.LATEST_STATE).topics()) {
      if (!topics.contains(topic.name())) {
        continue;
      }
      for (var partition : topic.partitions()) {
        var key =
            new OffsetCommitKey()
                .setGroup(groupId)
                .setTopic(topic.name())
                .setPartition(partition.partitionIndex());
        OffsetsRecord stored =
            writer.findLatestRecord(
                RecordCodec.serialize(CoordinatorRecord.tombstone(key)).getKey());
        if (stored == null) {
          continue;
        }
        CoordinatorRecord record = RecordCodec.deserialize(stored);
        if (record.value().message() instanceof OffsetCommitValue value
            && nowMillis - value.commitTimestamp() >= MIN_AGE_MILLIS) {
          value.setCommitTimestamp(nowMillis);
          records.add(record);
        }
      }
    }
    return records;
  }
}
