import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/**
 * A wire-level MODEL of two Go producers that Debian and conda-forge do not package. It is not those
 * libraries: it reproduces only their default acknowledgements and when they refresh metadata.
 *
 * <ul>
 *   <li>{@code kafka-go} uses {@code acks=0}, and refreshes only after a random time of up to 6 s.
 *   <li>{@code franz-go} is idempotent, and refreshes after an error, at most once in 5 s.
 * </ul>
 *
 * <p>The library's name precedes the arguments of ClientDriver's {@code produce} command.
 */
public final class GoProducerModel {
  private static final int KAFKA_GO_METADATA_TTL_MILLIS = 6_000;
  private static final int FRANZ_GO_METADATA_MIN_AGE_MILLIS = 5_000;
  private static final int RETRY_BACKOFF_MILLIS = 250;
  private static final String END_OF_INPUT = "";

  private final boolean isKafkaGo;
  private final String[] bootstrapServers;
  private final String topic;
  private final Random random = new Random();
  private final long producerId = random.nextLong(Long.MAX_VALUE);
  private final Semaphore refreshRequests = new Semaphore(0);
  private volatile CompletableFuture<Void> nextRefresh = new CompletableFuture<>();
  private volatile Cluster metadata;

  private GoProducerModel(String[] arguments) {
    isKafkaGo = arguments[0].equals("kafka-go");
    bootstrapServers = arguments[2].split(",");
    topic = arguments[3];
  }

  public static void main(String[] arguments) throws Exception {
    new GoProducerModel(arguments).produceLines();
    System.exit(0);
  }

  private void produceLines() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    CompletableFuture<Void> firstRefresh = nextRefresh;
    threads.submit(this::refreshMetadata);
    firstRefresh.join();
    List<BlockingQueue<String>> queues = new ArrayList<>();
    List<Future<?>> writers = new ArrayList<>();
    for (var partition : metadata.partitionsForTopic(topic)) {
      BlockingQueue<String> queue = new LinkedBlockingQueue<>();
      queues.add(queue);
      writers.add(threads.submit(() -> writePartition(partition.partition(), queue)));
    }
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> queues.get(random.nextInt(queues.size())).add(line.split(":")[1]));
    queues.forEach(queue -> queue.add(END_OF_INPUT));
    for (Future<?> writer : writers) {
      writer.get();
    }
  }

  private Void refreshMetadata() throws InterruptedException {
    BrokerConnection connection = new BrokerConnection();
    for (int serverIndex = random.nextInt(bootstrapServers.length); ; ) {
      try {
        connection.connect(bootstrapServers[serverIndex % bootstrapServers.length]);
        var request = new MetadataRequest.Builder(List.of(topic), false).build((short) 8);
        metadata = ((MetadataResponse) connection.receive(connection.send(request))).buildCluster();
      } catch (IOException e) {
        connection.close();
        serverIndex++;
        continue;
      }
      CompletableFuture<Void> finishedRefresh = nextRefresh;
      refreshRequests.drainPermits();
      nextRefresh = new CompletableFuture<>();
      finishedRefresh.complete(null);
      if (isKafkaGo) {
        Thread.sleep(random.nextInt(KAFKA_GO_METADATA_TTL_MILLIS));
      } else {
        Thread.sleep(FRANZ_GO_METADATA_MIN_AGE_MILLIS);
        refreshRequests.acquire();
      }
    }
  }

  private Void writePartition(int partition, BlockingQueue<String> queue)
      throws InterruptedException {
    BrokerConnection connection = new BrokerConnection();
    int sequence = 0;
    for (boolean isLastBatch = false; !isLastBatch; ) {
      List<String> values = new ArrayList<>(List.of(queue.take()));
      queue.drainTo(values);
      isLastBatch = values.remove(END_OF_INPUT);
      while (!values.isEmpty() && !tryProduce(connection, partition, sequence, values)) {
        Thread.sleep(RETRY_BACKOFF_MILLIS);
      }
      sequence += values.size();
    }
    return null;
  }

  private boolean tryProduce(
      BrokerConnection connection, int partition, int sequence, List<String> values) {
    CompletableFuture<Void> refresh = nextRefresh;
    Node leader = metadata.leaderFor(new TopicPartition(topic, partition));
    boolean isConnected = false;
    try {
      connection.connect(leader.host() + ":" + leader.port());
      isConnected = true;
      RequestHeader header = connection.send(createProduce(partition, sequence, values));
      if (isKafkaGo || connection.receive(header).errorCounts().containsKey(Errors.NONE)) {
        return true;
      }
    } catch (IOException e) {
      connection.close();
      if (isKafkaGo || isConnected) {
        return false;
      }
    }
    refreshRequests.release();
    refresh.join();
    return false;
  }

  private ProduceRequest createProduce(int partition, int sequence, List<String> values) {
    SimpleRecord[] records =
        values.stream()
            .map(value -> new SimpleRecord(System.currentTimeMillis(), value.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    MemoryRecords batch =
        isKafkaGo
            ? MemoryRecords.withRecords(Compression.NONE, records)
            : MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, sequence, records);
    var partitions = List.of(new PartitionProduceData().setIndex(partition).setRecords(batch));
    ProduceRequestData request = new ProduceRequestData().setAcks((short) (isKafkaGo ? 0 : -1));
    request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(partitions));
    return new ProduceRequest(request, (short) 8);
  }

  private static final class BrokerConnection {
    private Socket socket = new Socket();
    private String address = "";

    void connect(String newAddress) throws IOException {
      if (!address.equals(newAddress)) {
        close();
        socket = new Socket(Utils.getHost(newAddress), Utils.getPort(newAddress));
        socket.setTcpNoDelay(true);
        address = newAddress;
      }
    }

    RequestHeader send(AbstractRequest request) throws IOException {
      RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "model", 0);
      ByteBuffer body = request.serializeWithHeader(header);
      ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.remaining());
      socket.getOutputStream().write(frame.putInt(body.remaining()).put(body).array());
      return header;
    }

    AbstractResponse receive(RequestHeader header) throws IOException {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      byte[] frame = new byte[input.readInt()];
      input.readFully(frame);
      return AbstractResponse.parseResponse(ByteBuffer.wrap(frame), header);
    }

    void close() {
      Utils.closeQuietly(socket, "socket");
      address = "";
    }
  }
}
