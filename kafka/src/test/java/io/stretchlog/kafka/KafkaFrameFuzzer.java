package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ApiRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/**
 * Sends the input to a listener, which must stay up and release its buffers. The first byte says
 * what the rest is: raw bytes, one request, or one batch whose length and checksum are corrected.
 */
public final class KafkaFrameFuzzer {
  private static final int RAW = 0;
  private static final int REQUEST = 1;
  private static final int BATCH = 2;
  private static final int INPUTS_PER_BROKER = 2_000;

  private static TestBroker broker;
  private static int inputCount;

  private KafkaFrameFuzzer() {}

  public static List<byte[]> createSeeds() {
    List<byte[]> seeds = new ArrayList<>();
    var fetch = new FetchRequestData.FetchTopic().setTopic("t");
    fetch.partitions().add(new FetchRequestData.FetchPartition().setPartitionMaxBytes(99));
    var offsets = new ListOffsetsRequestData.ListOffsetsTopic().setName("t");
    offsets.partitions().add(new ListOffsetsRequestData.ListOffsetsPartition());
    var metadata = new MetadataRequestData.MetadataRequestTopic().setName("t");
    for (ApiMessage body :
        List.of(
            RawClient.createProduce("t", 0, RawClient.createBatch(5)),
            new FetchRequestData().setTopics(List.of(fetch)),
            new ListOffsetsRequestData().setTopics(List.of(offsets)),
            new MetadataRequestData().setTopics(List.of(metadata)))) {
      seeds.add(addKind(REQUEST, serializeRequest(body, 9)));
      seeds.add(addKind(RAW, addSize(serializeRequest(body, 5))));
    }
    try (var template = new TestBroker()) {
      for (ApiRegistry.Api api : template.getServedApis().getApis()) {
        short version = api.maxVersion();
        Struct body = SchemaRequests.createExample(api.key().messageType.requestSchemas()[version]);
        seeds.add(addKind(REQUEST, SchemaRequests.serializeRequest(api.key(), version, body)));
      }
    }
    for (String codec : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
      var record = new SimpleRecord(1, new byte[2], new byte[40]);
      var batch = MemoryRecords.withRecords(Compression.of(codec).build(), record, record);
      seeds.add(addKind(BATCH, Utils.toArray(batch.buffer())));
    }
    return seeds;
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    if (input.length == 0) {
      return;
    }
    // The fakes keep every topic and batch.
    if (broker == null || ++inputCount % INPUTS_PER_BROKER == 0) {
      fuzzerTearDown();
      broker = new TestBroker();
      broker.createTopic("t", 1);
    }
    byte[] bytes = Arrays.copyOfRange(input, 1, input.length);
    try (Socket socket = new Socket(broker.address.getAddress(), broker.address.getPort())) {
      socket.setSoTimeout((int) TestBroker.TIMEOUT.toMillis());
      socket.setSoLinger(true, 0);
      try {
        socket
            .getOutputStream()
            .write(
                switch (Math.floorMod(input[0], 3)) {
                  case RAW -> bytes;
                  case REQUEST -> addSize(bytes);
                  default -> addSize(wrapBatch(bytes));
                });
        socket.shutdownOutput();
        socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      } catch (SocketException expected) {
        // The broker closed the connection with input unread.
      }
    }
    if (broker.callOnLoop(broker.service::getStats).listener().requestBufferBytes() != 0) {
      broker.waitUntil(() -> broker.service.getStats().listener().requestBufferBytes() == 0);
    }
    assertThat(broker.getFatalError()).isNull();
  }

  public static void fuzzerTearDown() {
    if (broker != null) {
      broker.close();
      broker = null;
    }
  }

  private static byte[] wrapBatch(byte[] batch) {
    ByteBuffer buffer = ByteBuffer.wrap(batch);
    if (batch.length >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD) {
      int firstCoveredPosition = DefaultRecordBatch.CRC_OFFSET + Integer.BYTES;
      CRC32C checksum = new CRC32C();
      checksum.update(batch, firstCoveredPosition, batch.length - firstCoveredPosition);
      buffer.putInt(Long.BYTES, batch.length - MemoryRecords.LOG_OVERHEAD);
      buffer.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());
    }
    return serializeRequest(
        RawClient.createProduce("t", 0, MemoryRecords.readableRecords(buffer)), 9);
  }

  private static byte[] serializeRequest(ApiMessage body, int version) {
    return RawClient.serializeRequest(
        new RequestHeader(ApiKeys.forId(body.apiKey()), (short) version, "", 1), body);
  }

  private static byte[] addSize(byte[] bytes) {
    return ByteBuffer.allocate(Integer.BYTES + bytes.length)
        .putInt(bytes.length)
        .put(bytes)
        .array();
  }

  private static byte[] addKind(int kind, byte[] bytes) {
    return ByteBuffer.allocate(1 + bytes.length).put((byte) kind).put(bytes).array();
  }
}
