package io.stretchlog.system.compatibility;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** A blocking Kafka connection whose requests and responses are JSON with the schema's fields. */
public final class WireClient implements AutoCloseable {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.ALL, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY)
          .registerModule(
              new SimpleModule()
                  .addSerializer(Uuid.class, ToStringSerializer.instance)
                  .addDeserializer(Uuid.class, new UuidReader())
                  .addSerializer(MemoryRecords.class, new RecordsWriter())
                  .addDeserializer(BaseRecords.class, new RecordsReader()));

  private final InetSocketAddress address;
  private final InetAddress sourceAddress;
  private Socket socket;

  /** Connects on first use, from {@code sourceAddress} unless it is null. */
  public WireClient(InetSocketAddress address, InetAddress sourceAddress) {
    this.address = address;
    this.sourceAddress = sourceAddress;
  }

  /** Returns the response, or {@code {"connection": "closed"}}. */
  public JsonNode exchange(String apiName, int version, String body) throws IOException {
    ApiKeys api = ApiKeys.valueOf(apiName);
    ApiMessage request = MAPPER.readerForUpdating(api.messageType.newRequest()).readValue(body);
    RequestHeader header = new RequestHeader(api, (short) version, "wire", 1);
    ByteBuffer bytes =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    if (socket == null) {
      socket = new Socket(address.getAddress(), address.getPort(), sourceAddress, 0);
      socket.setSoTimeout((int) ClientProcess.TIMEOUT.toMillis());
    }
    try {
      int size = bytes.remaining();
      socket
          .getOutputStream()
          .write(ByteBuffer.allocate(Integer.BYTES + size).putInt(size).put(bytes).array());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      ByteBuffer frame = ByteBuffer.wrap(input.readNBytes(input.readInt()));
      JsonNode response = MAPPER.valueToTree(AbstractResponse.parseResponse(frame, header).data());
      // The links of Kafka's intrusive collections.
      response.findParents("prev").forEach(WireClient::removeLinks);
      return response;
    } catch (EOFException | SocketException e) {
      close();
      return MAPPER.createObjectNode().put("connection", "closed");
    } catch (SocketTimeoutException e) {
      throw new IOException(address + " did not answer " + header + ": " + body, e);
    }
  }

  private static void removeLinks(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.remove(List.of("prev", "next"));
    }
    node.forEach(WireClient::removeLinks);
  }

  @Override
  public void close() throws IOException {
    if (socket != null) {
      socket.close();
      socket = null;
    }
  }

  private static final class UuidReader extends JsonDeserializer<Uuid> {
    @Override
    public Uuid deserialize(JsonParser parser, DeserializationContext context) throws IOException {
      return Uuid.fromString(parser.getText());
    }
  }

  private static final class RecordsWriter extends JsonSerializer<MemoryRecords> {
    @Override
    public void serialize(MemoryRecords records, JsonGenerator output, SerializerProvider provider)
        throws IOException {
      if (records.sizeInBytes() == 0) {
        output.writeNull();
        return;
      }
      StringBuilder text = new StringBuilder();
      for (var batch : records.batches()) {
        text.append("%s %s:".formatted(batch.compressionType(), batch.timestampType()));
        batch.forEach(record ->
            text.append(
                " %d@%d/%d".formatted(record.offset(), record.timestamp(), record.valueSize())));
        text.append(";");
      }
      output.writeString(text.toString());
    }
  }

  private static final class RecordsReader extends JsonDeserializer<BaseRecords> {
    @Override
    public BaseRecords deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      JsonNode options = context.readTree(parser);
      MemoryRecordsBuilder builder =
          MemoryRecords.builder(
              ByteBuffer.allocate(1024),
              (byte) options.path("magic").asInt(2),
              Compression.of(options.path("codec").asText("none")).build(),
              TimestampType.CREATE_TIME,
              options.path("baseOffset").asLong(),
              -1,
              options.path("producer").asLong(-1),
              (short) options.path("epoch").asInt(options.has("producer") ? 0 : -1),
              options.path("sequence").asInt(-1),
              options.path("transactional").asBoolean(),
              -1);
      byte[] key =
          options.path("keyless").asBoolean() ? null : "key".getBytes(StandardCharsets.UTF_8);
      for (int index = 0; index < options.path("count").asInt(1); index++) {
        builder.append(
            options.path("time").asLong(1000) + index,
            key,
            new byte[options.path("bytes").asInt(1)]);
      }
      byte[] batch = Utils.toArray(builder.build().buffer());
      if (options.path("corrupt").asBoolean()) {
        batch[batch.length - 2] ^= 1;
      }
      int copyCount = options.path("copies").asInt(1);
      ByteBuffer bytes = ByteBuffer.allocate(batch.length * copyCount);
      for (int index = 0; index < copyCount; index++) {
        bytes.put(batch);
      }
      return MemoryRecords.readableRecords(
          bytes.flip().limit(bytes.limit() - options.path("truncate").asInt()));
    }
  }
}
