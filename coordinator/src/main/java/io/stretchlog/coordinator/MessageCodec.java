package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** Converts Kafka messages to and from the bodies of forwarded requests and responses. */
final class MessageCodec {
  /** Limit of a forwarded request, of its response, and of the records of one atomic write. */
  static final int MAX_MESSAGE_BYTES = 8 << 20;

  private MessageCodec() {}

  static ByteString encode(ApiMessage message, int version) {
    ObjectSerializationCache cache = new ObjectSerializationCache();
    int sizeBytes;
    try {
      sizeBytes = message.size(cache, (short) version);
    } catch (ApiException e) {
      throw e;
    } catch (RuntimeException e) {
      // Decoding replaces each invalid UTF-8 byte by three, so a string can outgrow its length
      // field.
      throw new RecordTooLargeException(
          "cannot encode a consumer group message: " + e.getMessage(), e);
    }
    checkSize(Integer.toUnsignedLong(sizeBytes));
    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
    message.write(new ByteBufferAccessor(bytes), cache, (short) version);
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  static void checkSize(long byteCount) {
    if (byteCount > MAX_MESSAGE_BYTES) {
      throw new RecordTooLargeException(
          "consumer group message of "
              + byteCount
              + " bytes exceeds the limit of "
              + MAX_MESSAGE_BYTES);
    }
  }

  /** Fills the empty message {@code target} from {@code bytes} and returns it. */
  static <M extends ApiMessage> M decode(M target, ByteString bytes, int version) {
    target.read(new ByteBufferAccessor(ByteBuffer.wrap(bytes.toByteArray())), (short) version);
    return target;
  }
}
