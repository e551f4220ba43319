package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.coordinator.proto.OffsetCheckRecord;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.transport.FeatureLevel;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.GroupMaxSizeReachedException;

/**
 * Stores the last {@link OffsetCheckRecord} of each group. Below feature level 3 or without quota
 * it is not replicated, and the next coordinator repeats the check.
 */
final class OffsetCheckRecords {
  /** The group id follows. The library's record types are far lower. */
  private static final ByteString KEY_PREFIX = ByteString.copyFrom(new byte[] {0x7e, 0});

  private static final OffsetCheckRecord UNCHECKED =
      OffsetCheckRecord.newBuilder().setAssignmentEpoch(-1).setEvictionMillis(0).build();

  private final ShardRuntime runtime;
  private final ShardWriter writer;
  private final Map<String, OffsetCheckRecord> recordsByGroupId = new HashMap<>();

  OffsetCheckRecords(ShardRuntime runtime, ShardWriter writer) {
    this.runtime = runtime;
    this.writer = writer;
  }

  static boolean isOwnRecord(OffsetsRecord record) {
    return record.getKey().startsWith(KEY_PREFIX);
  }

  /** Returns the record's group id. */
  String loadRecord(OffsetsRecord record) {
    String groupId = record.getKey().substring(KEY_PREFIX.size()).toStringUtf8();
    try {
      recordsByGroupId.put(groupId, OffsetCheckRecord.parseFrom(record.getValue()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("malformed offset check of group " + groupId, e);
    }
    return groupId;
  }

  OffsetCheckRecord getRecord(String groupId) {
    return recordsByGroupId.getOrDefault(groupId, UNCHECKED);
  }

  void putRecord(String groupId, OffsetCheckRecord value) {
    if (value.equals(recordsByGroupId.put(groupId, value))
        || runtime.getCatalog().image().getFeatureLevel() < FeatureLevel.LEVEL_3
        || value.getSerializedSize() > MessageCodec.MAX_MESSAGE_BYTES) {
      return;
    }
    OffsetsRecord record =
        createTombstone(groupId).toBuilder().setValue(value.toByteString()).build();
    OffsetsRecord stored = writer.findLatestRecord(record.getKey());
    try {
      runtime.checkMemberGrowth(
          record.getSerializedSize() - (stored == null ? 0 : stored.getSerializedSize()));
    } catch (GroupMaxSizeReachedException quotaExceeded) {
      return;
    }
    writer.appendRecords(List.of(record));
  }

  void removeRecord(String groupId) {
    recordsByGroupId.remove(groupId);
    OffsetsRecord tombstone = createTombstone(groupId);
    if (writer.findLatestRecord(tombstone.getKey()) != null) {
      writer.appendRecords(List.of(tombstone));
    }
  }

  private static OffsetsRecord createTombstone(String groupId) {
    return OffsetsRecord.newBuilder()
        .setKey(KEY_PREFIX.concat(ByteString.copyFromUtf8(groupId)))
        .build();
  }
}
