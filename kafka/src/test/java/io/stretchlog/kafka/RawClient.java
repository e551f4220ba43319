package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createProduce;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages;
import org.apache.kafka.common.utils.Utils;

/** A blocking Kafka connection that sends exactly what a test builds. */
final class RawClient implements AutoCloseable {
  static final short PRODUCE_VERSION = 9;

  private final Socket socket;
  private final ArrayDeque<RequestHeader> unansweredHeaders = new ArrayDeque<>();
  private int correlationId;
  String clientId = "raw";

  RawClient(InetSocketAddress address, SocketFactory socketFactory) {
    try {
      socket = socketFactory.createSocket();
      // The Java consumer's default. A fixed size bounds what the kernel takes of an unread
      // response.
      socket.setReceiveBufferSize(64 << 10);
      socket.connect(address);
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) TestBroker.TIMEOUT.toMillis());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  RawClient(Socket connectedSocket) {
    socket = connectedSocket;
  }

  static MemoryRecords createBatch(int valueBytes) {
    return MemoryRecords.withRecords(
        Compression.NONE, new SimpleRecord(1, new byte[1], new byte[valueBytes]));
  }

  static ProduceRequestData createProduce(String topic, int partitionIndex, MemoryRecords records) {
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(
                    List.of(
                        new PartitionProduceData().setIndex(partitionIndex).setRecords(records))));
    return request;
  }

  static byte[] serializeRequest(RequestHeader header, ApiMessage request) {
    return Utils.toArray(
        RequestUtils.serialize(
            header.data(), header.headerVersion(), request, header.apiVersion()));
  }

  void setNextCorrelationId(int nextCorrelationId) {
    correlationId = nextCorrelationId - 1;
  }

  void sendRequest(ApiMessage request, int version) {
    sendFrame(encodeRequest(request, version));
  }

  /** Sends {@code requests} in one segment, so that the broker reads them at once. */
  void sendTogether(int version, ApiMessage... requests) {
    ByteArrayOutputStream segment = new ByteArrayOutputStream();
    for (ApiMessage request : requests) {
      segment.writeBytes(addSizePrefix(encodeRequest(request, version)));
    }
    sendBytes(segment.toByteArray());
  }

  private byte[] encodeRequest(ApiMessage request, int version) {
    var header =
        new RequestHeader(
            ApiKeys.forId(request.apiKey()), (short) version, clientId, ++correlationId);
    if (!(request instanceof ProduceRequestData produce && produce.acks() == 0)) {
      unansweredHeaders.add(header);
    }
    return serializeRequest(header, request);
  }

  void sendFrame(byte[] body) {
    sendBytes(addSizePrefix(body));
  }

  private static byte[] addSizePrefix(byte[] body) {
    return ByteBuffer.allocate(Integer.BYTES + body.length).putInt(body.length).put(body).array();
  }

  void sendBytes(byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] receiveFrame() {
    try {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return input.readNBytes(input.readInt());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void skipBytes(int byteCount) throws IOException {
    socket.getInputStream().skipNBytes(byteCount);
  }

  /** Fails unless the next response answers the oldest unanswered request. */
  @SuppressWarnings("unchecked")
  <T extends ApiMessage> T receiveResponse() {
    return (T)
        AbstractResponse.parseResponse(ByteBuffer.wrap(receiveFrame()), unansweredHeaders.remove())
            .data();
  }

  <T extends ApiMessage> T exchange(ApiMessage request, int version) {
    sendRequest(request, version);
    return receiveResponse();
  }

  void identifyAsJavaClient() {
    identifyAs("apache-kafka-java", "4.4.0");
  }

  void identifyAs(String name, String version) {
    exchange(
        new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion(version),
        3);
  }

  void loginWithScram(String userName, String password)
      throws IOException, GeneralSecurityException {
    exchange(new SaslHandshakeRequestData().setMechanism("SCRAM-SHA-256"), 0);
    var first = new ScramMessages.ClientFirstMessage(userName, "nonce", Map.of());
    sendFrame(first.toBytes());
    var challenge = new ScramMessages.ServerFirstMessage(receiveFrame());
    var formatter = new ScramFormatter(ScramMechanism.SCRAM_SHA_256);
    var answer =
        new ScramMessages.ClientFinalMessage(ScramFormatter.toBytes("n,,"), challenge.nonce());
    byte[] salted = formatter.saltedPassword(password, challenge.salt(), challenge.iterations());
    answer.proof(formatter.clientProof(salted, first, challenge, answer));
    sendFrame(answer.toBytes());
    receiveFrame();
  }

  void sendBatch(String topic, int partitionIndex, MemoryRecords records) {
    sendRequest(createProduce(topic, partitionIndex, records), PRODUCE_VERSION);
  }

  PartitionProduceResponse receiveProduceResult() {
    ProduceResponseData response = receiveResponse();
    return response.responses().iterator().next().partitionResponses().getFirst();
  }

  PartitionProduceResponse produceBatch(String topic, int partitionIndex, MemoryRecords records) {
    sendBatch(topic, partitionIndex, records);
    return receiveProduceResult();
  }

  /** Waits for the next byte, and returns whether the broker closed the connection instead. */
  boolean isClosedByBroker() throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException e) {
      return true;
    }
  }

  boolean hasResponse() throws IOException {
    return socket.getInputStream().available() > 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
