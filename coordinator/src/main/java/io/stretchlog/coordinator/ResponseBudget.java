package io.stretchlog.coordinator;

import org.apache.kafka.common.protocol.Errors;

/**
 * Bounds the large responses that wait in this broker's coordinators for a confirmed leadership.
 */
final class ResponseBudget {
  /** The number of open calls bounds the smaller responses. */
  private static final int MIN_COUNTED_BYTES = 16 << 10;

  private static final long MAX_BYTES = 4L * MessageCodec.MAX_MESSAGE_BYTES;

  private long usedBytes;

  /** Counts a response until {@code call} is complete, or throws a retriable error. */
  void reserveBytes(ShardCall call, int byteCount) {
    if (byteCount < MIN_COUNTED_BYTES) {
      return;
    }
    if (usedBytes + byteCount > MAX_BYTES) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
          "the coordinator already holds " + usedBytes + " bytes of responses");
    }
    usedBytes += byteCount;
    call.addCompletionListener(_ -> usedBytes -= byteCount);
  }
}
