package io.stretchlog.bench.client;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** The fields of an {@code rd_kafka_message_t}, at their byte offsets. */
record LibrdkafkaMessage(MemorySegment struct) {
  int getErrorCode() {
    return struct.get(JAVA_INT, 0);
  }

  int getPartition() {
    return struct.get(JAVA_INT, 16);
  }

  byte @Nullable [] copyValue() {
    return copyBytes(24);
  }

  byte @Nullable [] copyKey() {
    return copyBytes(40);
  }

  long getOffset() {
    return struct.get(JAVA_LONG, 56);
  }

  /** Returns the last argument of the call that produced the message. */
  long getOpaqueValue() {
    return struct.get(JAVA_LONG, 64);
  }

  /** The length follows the pointer. */
  private byte @Nullable [] copyBytes(int pointerOffset) {
    MemorySegment pointer = struct.get(ADDRESS, pointerOffset);
    long length = struct.get(JAVA_LONG, pointerOffset + ADDRESS.byteSize());
    return pointer.address() == 0 ? null : pointer.reinterpret(length).toArray(JAVA_BYTE);
  }
}
