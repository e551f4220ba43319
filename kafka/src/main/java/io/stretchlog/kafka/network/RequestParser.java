package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ApiRegistry;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** Parses requests in place, copying only what outlives the read buffer. */
final class RequestParser {
  /**
   * Bounds the objects that one request can allocate: an array element can take two bytes on the
   * wire and fifty on the heap. A Fetch of 100,000 partitions has about 400,000 such fields.
   */
  static final int MAX_FIELD_COUNT = 1_000_000;

  /** Bounds a handler's time: a name costs microseconds, for its ACLs, lookups and result. */
  private static final int MAX_STRING_COUNT = 100_000;

  /** Most of their strings are settings or parts of an entry, and MirrorMaker cannot split them. */
  private static final Set<ApiKeys> APIS_WITHOUT_STRING_LIMIT =
      EnumSet.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DESCRIBE_CONFIGS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.CREATE_ACLS,
          ApiKeys.DELETE_ACLS);

  private static final int HEAP_BYTES_PER_FIELD = 50;

  private RequestParser() {}

  /**
   * Parses the bytes that follow a request's size prefix. The frame's charge is the larger of
   * {@code chargedBytes} and its objects' size.
   *
   * @throws RuntimeException if they are malformed, or the API or version is not served
   */
  static Frame parseRequest(
      ByteBuffer bytes, ApiRegistry registry, int chargedBytes, long nowNanos) {
    RequestHeader header = RequestHeader.parse(bytes);
    ApiRegistry.Api api = registry.findApi(header.apiKey());
    if (api == null || !api.supportsVersion(header.apiVersion())) {
      if (header.apiKey() == ApiKeys.API_VERSIONS) {
        return new Frame.UnsupportedApiVersions(header.correlationId(), chargedBytes);
      }
      throw new InvalidRequestException(
          "API " + header.apiKey() + " version " + header.apiVersion() + " is not advertised");
    }
    TemporaryNames names =
        KeyCollisionGuard.checkRequest(header.apiKey(), header.apiVersion(), bytes);
    Reader reader = new Reader(bytes, !APIS_WITHOUT_STRING_LIMIT.contains(header.apiKey()), names);
    AbstractRequest body =
        AbstractRequest.parseRequest(header.apiKey(), header.apiVersion(), reader).request;
    if (names != null) {
      body = names.restoreNames(body);
    }
    if (body.data() instanceof DescribeUserScramCredentialsRequestData data
        && data.users() == null) {
      // Both mean all users, but Kafka's class cannot create an error response for null.
      data.setUsers(List.of());
    }
    int fieldCount = reader.fieldCount + header.data().unknownTaggedFields().size();
    return new Frame.Request(
        header, body, api, Math.max(chargedBytes, fieldCount * HEAP_BYTES_PER_FIELD), nowNanos);
  }

  private static final class Reader extends ByteBufferAccessor {
    private final boolean limitsStrings;
    private final @Nullable TemporaryNames names;
    private int fieldCount;
    private int stringCount;

    Reader(ByteBuffer bytes, boolean limitsStrings, @Nullable TemporaryNames names) {
      super(bytes);
      this.limitsStrings = limitsStrings;
      this.names = names;
    }

    /** Returns a copy whose backing array has exactly {@code length} bytes. */
    @Override
    public ByteBuffer readByteBuffer(int length) {
      return ByteBuffer.wrap(readArray(length));
    }

    @Override
    public String readString(int length) {
      if (limitsStrings && ++stringCount > MAX_STRING_COUNT) {
        throw new InvalidRequestException(
            "request has more than " + MAX_STRING_COUNT + " strings: split it");
      }
      String text = super.readString(length);
      return names == null ? text : names.replaceName(text, buffer().position());
    }

    @Override
    public short readShort() {
      countField();
      return super.readShort();
    }

    @Override
    public int readInt() {
      countField();
      return super.readInt();
    }

    @Override
    public int readUnsignedVarint() {
      countField();
      return super.readUnsignedVarint();
    }

    private void countField() {
      if (++fieldCount > MAX_FIELD_COUNT) {
        throw new InvalidRequestException("request has more than " + MAX_FIELD_COUNT + " fields");
      }
    }
  }
}
