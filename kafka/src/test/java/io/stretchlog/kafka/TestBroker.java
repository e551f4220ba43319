package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.stretchlog.health.LinkLoad;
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
import io.stretchlog.transport.netty.NettyChannels;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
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

  private final AtomicReference<Throwable> fatalError = new AtomicReference<>();
  final NettyEventLoop loop = NettyEventLoop.start("test-core", fatalError::set);
  private final EventLoopGroup networkThreads =
      new MultiThreadIoEventLoopGroup(2, NettyChannels.createIoHandlerFactory());
  private final ClientSecurity security;
  final FakePartitions partitions = new FakePartitions(loop);
  final FakeController controller = new FakeController();
  final FakeHealth health = new FakeHealth();
  final FakeGateways otherGateways = new FakeGateways(loop);
  final FakePinExchange pins = new FakePinExchange();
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
      security = new ClientSecurity(config.getClientSecurity(), nodeId, "a");
      var backend =
          new KafkaService.Backend(
              loop,
              controller,
              controller,
              partitions,
              new CongestionMonitor(
                  loop,
                  nodeId,
                  new CongestionMonitor.Signals(() -> 0, () -> 0, _ -> false, () -> LinkLoad.NONE)),
              health,
              otherGateways,
              pins);
      service = callOnLoop(() -> new KafkaService(config, nodeId, backend, security));
      reservation.close();
      EventLoopGroup threads =
          config.tuning().get(Settings.KAFKA_NETWORK_THREADS) > 0
              ? networkThreads
              : loop.getNettyLoop();
      callOnLoop(() -> service.getListener().bind(address, threads)).join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    await().pollInterval(Duration.ofMillis(2)).atMost(TIMEOUT).until(() -> callOnLoop(condition));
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
    networkThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    loop.close();
    security.close();
  }
}
