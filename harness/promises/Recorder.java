import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.LoggerFactory;

/**
 * Runs one region's Java clients and writes their history, in the format that history.py describes.
 * Arguments: region, that region's bootstrap servers, output directory, messages per second. It
 * reads {@code client.properties} from the directory, creates {@code ready} there once it has
 * connected, and stops sending once {@code stop} exists.
 */
public final class Recorder {
  private static final List<String> TOPICS = List.of("keep", "expire", "compact");
  private static final List<String> GROUPS = List.of("classic", "consumer", "librdkafka");
  private static final Duration DRAIN_TIME = Duration.ofSeconds(25);
  private static final int REPLAY_RECORD_COUNT = 200;

  private final String region;
  private final String regionalServers;
  private final Properties commonConfig = new Properties();
  private final Path stopFile;
  private final PrintWriter history;
  private final Map<TopicPartition, Long> tailOffsets = new ConcurrentHashMap<>();
  private final BootstrapAppender bootstrapAppender = new BootstrapAppender();
  private volatile boolean isSending = true;

  /** Records connects to brokers, and unanswered ones to bootstrap addresses, from the log. */
  private final class BootstrapAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
    /** Linux retransmits a SYN after this time. */
    private static final long MIN_DURATION_MS = 1000;

    private static final String PREFIX = "\\[\\w+ clientId=([^,\\]]++)[^\\]]*+\\] ";
    private static final Pattern START =
        Pattern.compile(PREFIX + "Initiating connection to node (\\S+) \\(id: (-?\\d+)");
    private static final Pattern END =
        Pattern.compile(
            PREFIX + "(?:Completed connection to node|Disconnecting from node|Node) (-\\d+)");

    private record Attempt(String nodeId, String address, long startMs) {}

    // By client id. A client connects to one bootstrap address at a time.
    private final Map<String, Attempt> attempts = new ConcurrentHashMap<>();
    private final Map<String, Object> clientNames = new ConcurrentHashMap<>();
    private final Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);

    void attachToLogger() {
      Logger logger = (Logger) LoggerFactory.getLogger(NetworkClient.class);
      setContext(logger.getLoggerContext());
      start();
      logger.addAppender(this);
      logger.setAdditive(false);
      logger.setLevel(Level.DEBUG);
    }

    void registerClient(Object name, Map<MetricName, ?> metrics) {
      metrics.keySet().stream()
          .filter(metric -> metric.tags().containsKey("client-id"))
          .findAny()
          .ifPresent(metric -> clientNames.put(metric.tags().get("client-id"), name));
    }

    @Override
    protected void append(ILoggingEvent event) {
      if (event.getLevel().isGreaterOrEqual(rootLogger.getLevel())) {
        rootLogger.callAppenders(event);
      }
      long timeMs = event.getTimeStamp();
      Matcher matcher = START.matcher(event.getFormattedMessage());
      if (matcher.lookingAt()) {
        startAttempt(matcher.group(1), new Attempt(matcher.group(3), matcher.group(2), timeMs));
      } else if (matcher.usePattern(END).lookingAt()) {
        endAttempt(matcher.group(1), matcher.group(2), timeMs);
      }
    }

    private void startAttempt(String clientId, Attempt attempt) {
      Object name = clientNames.get(clientId);
      if (attempt.nodeId().startsWith("-")) {
        attempts.put(clientId, attempt);
      } else if (name != null) {
        writeEvent("connect", name, attempt.address(), attempt.startMs());
      }
    }

    private void endAttempt(String clientId, String nodeId, long endMs) {
      Attempt attempt = attempts.get(clientId);
      if (attempt == null || !attempt.nodeId().equals(nodeId)) {
        return;
      }
      attempts.remove(clientId);
      Object name = clientNames.get(clientId);
      if (name != null && endMs - attempt.startMs() >= MIN_DURATION_MS) {
        writeEvent("bootstrap", name, attempt.address(), attempt.startMs(), endMs);
      }
    }
  }

  private Recorder(String region, String regionalServers, Path directory) throws IOException {
    this.region = region;
    this.regionalServers = regionalServers;
    try (var reader = Files.newBufferedReader(directory.resolve("client.properties"))) {
      commonConfig.load(reader);
    }
    stopFile = directory.resolve("stop");
    String name = region + ".java." + System.currentTimeMillis() + ".history";
    history = new PrintWriter(Files.newBufferedWriter(directory.resolve(name)));
  }

  public static void main(String[] arguments) throws Exception {
    new Recorder(arguments[0], arguments[1], Path.of(arguments[2]))
        .runClients(Double.parseDouble(arguments[3]));
  }

  private void runClients(double rate) throws InterruptedException {
    if (!regionalServers.equals(commonConfig.getProperty("bootstrap.servers"))) {
      bootstrapAppender.attachToLogger();
    }
    Map<String, Map<String, Object>> modes =
        Map.of(
            "idempotent", Map.of(),
            "retrying", Map.of("enable.idempotence", false, "acks", "1", "compression.type", "lz4"),
            "no-retry", Map.of("enable.idempotence", false, "retries", 0));
    List<Thread> producers = new ArrayList<>();
    modes.forEach((mode, settings) ->
        producers.add(startThread(() -> produceRecords(mode, settings, rate / modes.size()))));
    producers.add(startThread(this::runShortLivedProducers));
    if (commonConfig.containsKey("sasl.mechanism")) {
      startThread(this::sendForbiddenRecords);
    }
    startThread(this::replayHistory);
    startThread(() -> consumeInGroup("classic"));
    startThread(() -> consumeInGroup("consumer"));
    startThread(this::consumeTail);
    startThread(this::pollOffsets);
    while (producers.stream().anyMatch(Thread::isAlive)) {
      isSending = !Files.exists(stopFile);
      history.flush();
      Thread.sleep(50);
    }
    Thread.sleep(DRAIN_TIME);
    history.close();
  }

  private Thread startThread(Callable<Void> task) {
    return Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            task.call();
          } catch (Exception e) {
            writeEvent("fatal", System.currentTimeMillis(), e.toString().replaceAll("\\s", "_"));
          }
        });
  }

  private void writeEvent(Object... fields) {
    StringJoiner line = new StringJoiner(" ");
    for (Object field : fields) {
      line.add(field.toString());
    }
    history.println(line);
  }

  private Map<String, Object> createConfig(Map<String, Object> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    commonConfig.forEach((key, value) -> config.putIfAbsent(key.toString(), value));
    return config;
  }

  private KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> settings) {
    return new KafkaProducer<>(
        createConfig(settings), new ByteArraySerializer(), new ByteArraySerializer());
  }

  private long registerProducer(String mode) {
    long producerId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
    writeEvent("producer", producerId, mode);
    return producerId;
  }

  private Void produceRecords(String mode, Map<String, Object> settings, double rate)
      throws InterruptedException {
    long producerId = registerProducer(mode);
    try (var producer = createProducer(settings)) {
      bootstrapAppender.registerClient(producerId, producer.metrics());
      TOPICS.forEach(producer::partitionsFor);
      long startMs = System.currentTimeMillis();
      long sequence = 0;
      for (; isSending; sequence++) {
        long scheduledMs = startMs + (long) (sequence * 1000 / rate);
        Thread.sleep(Math.max(0, scheduledMs - System.currentTimeMillis()));
        sendRecord(producer, producerId << 32 | sequence, scheduledMs);
      }
      writeEvent("sent", producerId, sequence);
    }
    return null;
  }

  /** Each producer connects, authenticates and gets its producer id during the faults. */
  private Void runShortLivedProducers() throws InterruptedException {
    while (isSending) {
      long producerId = registerProducer("idempotent");
      try (var producer = createProducer(Map.of("bootstrap.servers", regionalServers))) {
        sendRecord(producer, producerId << 32, System.currentTimeMillis());
        writeEvent("sent", producerId, 1);
      }
      Thread.sleep(3000);
    }
    return null;
  }

  private Void sendForbiddenRecords() throws InterruptedException {
    var producer = createProducer(Map.of("enable.idempotence", false));
    while (true) {
      String result = "accepted";
      try {
        producer.send(new ProducerRecord<>("idle", new byte[1])).get();
      } catch (ExecutionException e) {
        result = e.getCause().getClass().getSimpleName();
      }
      writeEvent("forbidden", System.currentTimeMillis(), result);
      Thread.sleep(500);
    }
  }

  private void sendRecord(KafkaProducer<byte[], byte[]> producer, long id, long scheduledMs) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String topic = TOPICS.get(Math.max(0, random.nextInt(4) - 1));
    String key = Integer.toString((int) (5000 * Math.pow(random.nextDouble(), 3)));
    producer.send(
        new ProducerRecord<>(topic, key.getBytes(), createValue(id)),
        (metadata, error) -> {
          long nowMs = System.currentTimeMillis();
          if (error == null) {
            String partition = topic + "-" + metadata.partition();
            writeEvent("ack", id, scheduledMs, nowMs, partition, metadata.offset(), key);
          } else {
            writeEvent("failure", id, scheduledMs, nowMs, error.getClass().getSimpleName());
          }
        });
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> settings) {
    return new KafkaConsumer<>(
        createConfig(settings), new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private Void consumeInGroup(String group) {
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    var consumer =
        createConsumer(
            Map.of(
                "group.id",
                group,
                "group.protocol",
                group,
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false));
    consumer.subscribe(
        TOPICS,
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            partitions.forEach(positions::remove);
          }

          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            partitions.forEach(
                partition -> writeEvent("assign", group, partition, System.currentTimeMillis()));
          }
        });
    while (true) {
      long commitMs = System.currentTimeMillis() + 1000;
      while (System.currentTimeMillis() < commitMs) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
          positions.put(writeDelivery(group, record), new OffsetAndMetadata(record.offset() + 1));
        }
      }
      try {
        long startMs = System.currentTimeMillis();
        consumer.commitSync(positions);
        long endMs = System.currentTimeMillis();
        positions.forEach((partition, position) ->
            writeEvent("commit", group, partition, position.offset(), startMs, endMs));
      } catch (KafkaException e) {
        writeEvent("error", "commit", System.currentTimeMillis(), e.getClass().getSimpleName());
      }
      positions.clear();
    }
  }

  /** Reads without a group, so that its delay shows whether the region serves reads. */
  private Void consumeTail() throws IOException {
    var consumer = createConsumer(Map.of("auto.offset.reset", "none"));
    bootstrapAppender.registerClient("tail-" + region, consumer.metrics());
    List<TopicPartition> partitions = listPartitions(consumer);
    consumer.assign(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
    Files.createFile(stopFile.resolveSibling("ready"));
    while (true) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
        tailOffsets.put(writeDelivery("tail-" + region, record), record.offset());
      }
    }
  }

  /** Reads from random old offsets, which can lie in gaps and in damaged segments. */
  private Void replayHistory() throws InterruptedException {
    var consumer =
        createConsumer(
            Map.of("auto.offset.reset", "none", "max.poll.records", REPLAY_RECORD_COUNT));
    List<TopicPartition> partitions = listPartitions(consumer);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (true) {
      Thread.sleep(500);
      TopicPartition partition = partitions.get(random.nextInt(partitions.size()));
      long offset = random.nextLong(tailOffsets.getOrDefault(partition, 0L) + 1);
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      writeEvent("seek", "replay", partition, offset, System.currentTimeMillis());
      consumer.poll(Duration.ofSeconds(5)).forEach(record -> writeDelivery("replay", record));
    }
  }

  private static List<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer) {
    return consumer.partitionsFor("keep").stream()
        .map(info -> new TopicPartition(info.topic(), info.partition()))
        .toList();
  }

  private Void pollOffsets() throws InterruptedException {
    Map<TopicPartition, OffsetSpec> request;
    try (var consumer = createConsumer(Map.of())) {
      request =
          listPartitions(consumer).stream()
              .collect(Collectors.toMap(Function.identity(), partition -> OffsetSpec.latest()));
    }
    Admin admin =
        Admin.create(
            createConfig(Map.of("request.timeout.ms", 3000, "default.api.timeout.ms", 3000)));
    for (int round = 0; ; round++) {
      Thread.sleep(300);
      long startMs = System.currentTimeMillis();
      try {
        if (round % 2 == 0) {
          admin
              .listOffsets(request)
              .all()
              .get()
              .forEach(
                  (partition, info) -> writeEvent("latest", partition, info.offset(), startMs));
        } else {
          String group = GROUPS.get(round % GROUPS.size());
          var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
          for (TopicPartition partition : request.keySet()) {
            OffsetAndMetadata committed = offsets.get(partition);
            writeEvent(
                "committed",
                group,
                partition,
                committed == null ? -1 : committed.offset(),
                startMs);
          }
        }
      } catch (ExecutionException e) {
        writeEvent(
            "error",
            "offsets",
            System.currentTimeMillis(),
            e.getCause().getClass().getSimpleName());
      }
    }
  }

  private TopicPartition writeDelivery(String group, ConsumerRecord<byte[], byte[]> record) {
    TopicPartition partition = new TopicPartition(record.topic(), record.partition());
    writeEvent(
        "delivery",
        group,
        partition,
        record.offset(),
        parseId(record.value()),
        System.currentTimeMillis());
    return partition;
  }

  private static byte[] createValue(long id) {
    byte[] value = new byte[ThreadLocalRandom.current().nextInt(200, 1800)];
    ThreadLocalRandom.current().nextBytes(value);
    ByteBuffer.wrap(value).putLong(Integer.BYTES, id).putInt(0, computeChecksum(value));
    return value;
  }

  /** Returns 0 for a corrupt value. */
  private static long parseId(byte[] value) {
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return buffer.getInt() == computeChecksum(value) ? buffer.getLong() : 0;
  }

  private static int computeChecksum(byte[] value) {
    CRC32 checksum = new CRC32();
    checksum.update(value, Integer.BYTES, value.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
