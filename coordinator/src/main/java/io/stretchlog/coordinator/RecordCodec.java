package io.stretchlog.coordinator;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/** Converts the library's records to and from their replicated form. */
final class RecordCodec {
  private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

  /** Of {@link OffsetCommitValue}. The library uses an older one for an offset with an expiry. */
  private static final short FIRST_TOPIC_ID_VERSION = 4;

  private RecordCodec() {}

  /**
   * Throws {@link RecordTooLargeException} if a string exceeds the record format's 32,767 bytes.
   */
  static OffsetsRecord serialize(CoordinatorRecord record) {
    byte[] key;
    byte[] value;
    try {
      key = SERDE.serializeKey(record);
      value = SERDE.serializeValue(record);
    } catch (RuntimeException e) {
      throw new RecordTooLargeException(
          "cannot store a consumer group record: " + e.getMessage(), e);
    }
    OffsetsRecord.Builder builder =
        OffsetsRecord.newBuilder().setKey(UnsafeByteOperations.unsafeWrap(key));
    if (value != null) {
      builder.setValue(UnsafeByteOperations.unsafeWrap(value));
    }
    if (record.value() != null
        && record.value().message() instanceof OffsetCommitValue offset
        && record.value().version() < FIRST_TOPIC_ID_VERSION
        && !offset.topicId().equals(Uuid.ZERO_UUID)) {
      builder.setTopicId(offset.topicId().toString());
    }
    return builder.build();
  }

  /** {@code record} must not be a tombstone. */
  static CoordinatorRecord deserialize(OffsetsRecord record) {
    CoordinatorRecord decoded =
        SERDE.deserialize(
            record.getKey().asReadOnlyByteBuffer(), record.getValue().asReadOnlyByteBuffer());
    if (!record.getTopicId().isEmpty()) {
      ((OffsetCommitValue) decoded.value().message())
          .setTopicId(Uuid.fromString(record.getTopicId()));
    }
    return decoded;
  }
}
