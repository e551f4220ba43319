package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.health.LinkLoad;
import io.stretchlog.kafka.KafkaService.LoopBackend;
import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.network.ConnectionSet;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ClusterIdentity;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.netty.NettyEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.net.SocketFactory;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Broker 1 of region a: the real Kafka protocol on a loopback socket, over fakes. */
final class TestBroker implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Runs every test with client loops, unless it sets their number itself. */
  private static final int DEFAULT_CLIENT_LOOP_COUNT =
      Integer.getInteger("stretchlog.clientLoops", 0);

  private final AtomicReference<Throwable> fatalError = new AtomicReference<>();
  final NettyEventLoop loop = NettyEventLoop.start("test-core", fatalError::set);
  private final ClientSecurity security;
  final FakePartitions partitions = new FakePartitions(loop);
  final FakeController controller = new FakeController();
  final FakeHealth health = new FakeHealth();
  final FakeGateways otherGateways = new FakeGateways(loop);
  final FakePinExchange pins = new FakePinExchange();
  final List<EventLoop> clientLoops = new ArrayList<>();
  final KafkaService service;
  final InetSocketAddress address;

  TestBroker() {
    this(Tuning.DEFAULTS);
  }

  TestBroker(Tuning tuning) {
    this(config -> config.withTuning(tuning));
  }

  TestBroker(UnaryOperator<ClusterConfig> customizer) {
    this(1, customizer);
  }

  TestBroker(int nodeId, UnaryOperator<ClusterConfig> customizer) {
    try (ServerSocket reservation = new ServerSocket()) {
      // A random address in 127.0.0.0/8 keeps the port from being taken before the broker binds it.
      Random random = new Random();
      String host =
          "127.%d.%d.%d"
              .formatted(1 + random.nextInt(250), random.nextInt(250), 1 + random.nextInt(250));
      reservation.bind(new InetSocketAddress(host, 0));
      address = (InetSocketAddress) reservation.getLocalSocketAddress();
      ClusterConfig config = customizer.apply(createConfig(nodeId));
      security = new ClientSecurity(config, nodeId);
      var backend =
          new KafkaService.Backend(
              loop,
              controller,
              controller,
              partitions,
              new CongestionMonitor(
                  loop,
                  nodeId,
                  new CongestionMonitor.Signals(
                      () -> 0, () -> 0, () -> 0, _ -> false, () -> LinkLoad.NONE)),
              health,
              otherGateways,
              pins);
      service =
          callOnLoop(() ->
              new KafkaService(
                  config, nodeId, backend, startClientLoops(config.tuning()), security));
      reservation.close();
      callOnLoop(() -> service.getListener().bind(address)).join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<LoopBackend> startClientLoops(Tuning tuning) {
    int loopCount = Math.max(DEFAULT_CLIENT_LOOP_COUNT, tuning.get(Settings.BROKER_CLIENT_LOOPS));
    if (loopCount == 0) {
      return List.of(new LoopBackend(loop, partitions));
    }
    List<LoopBackend> backends = new ArrayList<>();
    for (int index = 0; index < loopCount; index++) {
      EventLoop clientLoop = loop.startChildLoop("test-client-" + index, 0);
      clientLoops.add(clientLoop);
      backends.add(
          new LoopBackend(clientLoop, BlockingPartitions.create(partitions, loop, clientLoop)));
    }
    return backends;
  }

  /** Returns whether {@code condition} holds on any loop. Call it outside the loops. */
  boolean testAnyLoop(Predicate<ConnectionSet> condition) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    runOnLoop(() -> service.getListener().testAnyLoop(condition, result::complete));
    return result.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  private ClusterConfig createConfig(int nodeId) {
    Map<String, RegionConfig> regions = new TreeMap<>();
    for (String name : List.of("a", "b", "c")) {
      var controllerConfig =
          new ControllerConfig(100 + regions.size(), name + ".invalid", null, 1, 2, Path.of(name));
      regions.put(
          name,
          new RegionConfig(List.of(), null, controllerConfig, null, List.of(), Tuning.DEFAULTS));
    }
    var broker =
        new BrokerConfig(
            nodeId,
            address.getHostString(),
            null,
            null,
            1,
            address.getPort(),
            null,
            null,
            null,
            Path.of("1"));
    List<BrokerConfig> brokers = new ArrayList<>(List.of(broker));
    for (var other : controller.getImage().getBrokers("a")) {
      if (other.nodeId() != nodeId) {
        brokers.add(
            new BrokerConfig(
                other.nodeId(),
                other.clientHost(),
                null,
                null,
                1,
                other.clientPort(),
                null,
                null,
                null,
                Path.of(other.clientHost())));
      }
    }
    regions.put("a", regions.get("a").withBrokers(brokers));
    return new ClusterConfig(
        new ClusterIdentity("test", "0.2.0", null), true, null, null, regions, Tuning.DEFAULTS);
  }

  <T> T callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop)
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  void runOnLoop(Runnable task) {
    callOnLoop(() -> {
      task.run();
      return null;
    });
  }

  /** Waits until {@code condition}, which runs on the loop, holds. */
  void waitUntil(Supplier<Boolean> condition) {
    waitOutsideLoop(() -> callOnLoop(condition));
  }

  static void waitOutsideLoop(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(2)).atMost(TIMEOUT).until(condition);
  }

  /** Returns the APIs of the first loop that serves connections. */
  ApiRegistry getServedApis() {
    return service.listLoopRegistries().getFirst();
  }

  Topic createTopic(String name, int partitionCount) {
    return createTopic(NewTopic.of(name, partitionCount));
  }

  Topic createTopic(String name, Map<String, String> configs) {
    return createTopic(new NewTopic(name, 1, -1, List.of(), configs));
  }

  Topic createTopic(NewTopic topic) {
    return callOnLoop(() -> {
      controller.createTopic(
          topic, false, result -> assertThat(result).isEqualTo(ControllerResult.SUCCESS));
      return controller.getImage().findTopic(topic.name());
    });
  }

  Throwable getFatalError() {
    return fatalError.get();
  }

  RawClient connect() {
    return connect(SocketFactory.getDefault());
  }

  RawClient connect(SocketFactory socketFactory) {
    return new RawClient(address, socketFactory);
  }

  Admin createAdmin(Map<String, Object> settings) {
    return Admin.create(createClientConfig(settings));
  }

  KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
    return new KafkaProducer<>(
        createClientConfig(settings), new StringSerializer(), new StringSerializer());
  }

  KafkaConsumer<String, String> createConsumer(Map<String, Object> settings) {
    Map<String, Object> config = createClientConfig(settings);
    config.put("auto.offset.reset", "earliest");
    config.put("fetch.max.wait.ms", 50);
    return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  }

  /** Reads partition 0 of a topic from its start. */
  List<ConsumerRecord<String, String>> consumeRecords(
      String topic, int count, Map<String, Object> settings) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer = createConsumer(settings)) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (records.size() < count && System.nanoTime() - deadlineNanos < 0) {
        consumer.poll(Duration.ofMillis(50)).forEach(records::add);
      }
    }
    return records;
  }

  private Map<String, Object> createClientConfig(Map<String, Object> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", address.getHostString() + ":" + address.getPort());
    return config;
  }

  @Override
  public void close() {
    assertThat(fatalError.get()).isNull();
    runOnLoop(service.getListener()::close);
    loop.close();
    security.close();
  }
}
