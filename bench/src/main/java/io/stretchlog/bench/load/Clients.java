package io.stretchlog.bench.load;

import io.stretchlog.bench.client.GroupMember;
import io.stretchlog.bench.client.JavaGroupMember;
import io.stretchlog.bench.client.JavaProducer;
import io.stretchlog.bench.client.LibrdkafkaGroupMember;
import io.stretchlog.bench.client.LibrdkafkaProducer;
import io.stretchlog.bench.client.LoadProducer;
import io.stretchlog.bench.light.ClientLoop;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.OverrideScope;
import io.stretchlog.bench.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Creates the Kafka clients of one region.
 *
 * @param bootstrapServers called for each new client, because brokers can change their addresses
 */
public record Clients(Workload workload, String region, Supplier<String> bootstrapServers) {
  /** For the unmeasured clients that exchange digests and read the log back. */
  private static final Map<String, String> CHECKER_SETTINGS =
      Map.of(
          "auto.offset.reset", "earliest",
          "receive.buffer.bytes", "-1",
          "send.buffer.bytes", "-1",
          "request.timeout.ms", "10000",
          "max.poll.records", "10000",
          "fetch.max.bytes", "16777216");

  /** Returns the loops of one shard's light clients; none if the workload uses stock clients. */
  List<ClientLoop> createLightLoops() {
    return Stream.generate(() -> new ClientLoop(addCommonSettings(Map.of())))
        .limit(
            workload.getString(Key.CLIENT_LIBRARY).equals("light")
                ? workload.getInt(Key.LIGHT_THREADS)
                : 0)
        .toList();
  }

  LoadProducer createLoadProducer() {
    Map<String, String> settings = workload.getOverrides(OverrideScope.PRODUCER, region);
    return usesLibrdkafka()
        ? new LibrdkafkaProducer(addCommonSettings(settings))
        : new JavaProducer(createProducer(settings));
  }

  /** Returns whether the workload or the library's default disables the producers' idempotence. */
  boolean isIdempotenceDisabled() {
    return workload
        .getOverrides(OverrideScope.PRODUCER, region)
        .getOrDefault("enable.idempotence", String.valueOf(!usesLibrdkafka()))
        .equalsIgnoreCase("false");
  }

  /** Only a Java consumer reports its commits to {@code listener}. */
  GroupMember createGroupMember(
      Map<String, Object> groupSettings, CommitInterceptor.Listener listener) {
    Map<String, Object> settings = new HashMap<>(groupSettings);
    settings.putAll(workload.getOverrides(OverrideScope.CONSUMER, region));
    if (usesLibrdkafka()) {
      // This is the default, and versions before 2.4 refuse the setting.
      settings.remove("group.protocol", "classic");
      return new LibrdkafkaGroupMember(addCommonSettings(settings));
    }
    settings.putIfAbsent("interceptor.classes", List.of(CommitInterceptor.class));
    settings.put(CommitInterceptor.LISTENER_SETTING, listener);
    return new JavaGroupMember(createConsumer(settings));
  }

  KafkaProducer<byte[], byte[]> createCheckerProducer() {
    return createProducer(CHECKER_SETTINGS);
  }

  KafkaConsumer<byte[], byte[]> createCheckerConsumer() {
    return createConsumer(CHECKER_SETTINGS);
  }

  Admin createAdmin() {
    return Admin.create(createConfiguration(Map.of()));
  }

  private KafkaProducer<byte[], byte[]> createProducer(Map<String, ?> settings) {
    return new KafkaProducer<>(
        createConfiguration(settings), new ByteArraySerializer(), new ByteArraySerializer());
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, ?> settings) {
    return new KafkaConsumer<>(
        createConfiguration(settings), new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private boolean usesLibrdkafka() {
    return workload.getString(Key.CLIENT_LIBRARY).equals("librdkafka");
  }

  private Map<String, Object> createConfiguration(Map<String, ?> settings) {
    Map<String, Object> configuration = addCommonSettings(settings);
    // JmxReporter has one lock per JVM, on which hundreds of consumers would queue in a rebalance.
    configuration.putIfAbsent("metric.reporters", "");
    return configuration;
  }

  private Map<String, Object> addCommonSettings(Map<String, ?> settings) {
    Map<String, Object> configuration =
        new HashMap<>(workload.getOverrides(OverrideScope.CLIENT, region));
    configuration.put("bootstrap.servers", bootstrapServers.get());
    configuration.putAll(settings);
    return configuration;
  }
}
