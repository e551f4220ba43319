package io.stretchlog.kafka;

import java.nio.ByteBuffer;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;

/** Builds requests of any API from its schemas. */
final class SchemaRequests {
  private SchemaRequests() {}

  /** Returns a struct with one element in each array. */
  static Struct createExample(Schema schema) {
    Struct struct = new Struct(schema);
    for (BoundField field : schema.fields()) {
      Type type = field.def.type;
      struct.set(
          field,
          type.arrayElementType()
              .<Object>map(element ->
                  new Object[] {
                    element instanceof Schema nested
                        ? createExample(nested)
                        : createDefaultValue(element)
                  })
              .orElseGet(() -> createDefaultValue(type)));
    }
    return struct;
  }

  static Object createDefaultValue(Type type) {
    if (type instanceof TaggedFields) {
      return new TreeMap<Integer, Object>();
    }
    if (type instanceof Schema) {
      return null;
    }
    if (type.isArray()) {
      return new Object[0];
    }
    return switch (type.toString().replaceAll("COMPACT_|NULLABLE_", "")) {
      case "STRING" -> "t";
      case "BYTES" -> ByteBuffer.allocate(0);
      case "RECORDS" -> MemoryRecords.EMPTY;
      case "FLOAT64" -> 0.0;
      case "BOOLEAN" -> false;
      case "INT8" -> (byte) 0;
      case "INT16" -> (short) 1;
      case "INT32" -> 0;
      case "INT64" -> 0L;
      default -> Uuid.ZERO_UUID;
    };
  }

  static byte[] serializeRequest(ApiKeys api, int version, Struct body) {
    var header = new RequestHeader(api, (short) version, "raw", 1);
    ByteBuffer headerBytes =
        MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion()).buffer();
    ByteBuffer bytes = ByteBuffer.allocate(headerBytes.remaining() + body.sizeOf());
    body.writeTo(bytes.put(headerBytes));
    return bytes.array();
  }
}
