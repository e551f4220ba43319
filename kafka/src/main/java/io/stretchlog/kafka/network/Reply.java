package io.stretchlog.kafka.network;

import org.apache.kafka.common.protocol.ApiMessage;

/** The answer to one {@link Frame}. Its contents must not change once it has been created. */
sealed interface Reply {
  int chargedBytes();

  /**
   * A response of the API and version of its request.
   *
   * @param recordBytes the size of the records in {@code body}
   */
  record Response(
      int correlationId, ApiMessage body, short version, int chargedBytes, int recordBytes)
      implements Reply {
    Response(int correlationId, ApiMessage body, short version, int chargedBytes) {
      this(correlationId, body, version, chargedBytes, ReplyEncoder.sumRecordBytes(body, 0));
    }
  }

  /** The answer to a {@link Frame.SaslToken}. */
  record SaslToken(byte[] bytes, int chargedBytes) implements Reply {}

  /** No bytes on the wire. */
  record Empty(int chargedBytes) implements Reply {}
}
