package io.stretchlog.bench.load;

import io.stretchlog.bench.workload.OverrideScope;
import io.stretchlog.bench.workload.Workload;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Creates the stock Kafka clients of one region.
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

  KafkaProducer<byte[], byte[]> createLoadProducer() {
    return createProducer(workload.getOverrides(OverrideScope.PRODUCER, region));
  }

  /** Returns whether the workload sets {@code enable.idempotence=false} for its producers. */
  boolean isIdempotenceDisabled() {
    Map<String, Object> settings =
        new HashMap<>(workload.getOverrides(OverrideScope.CLIENT, region));
    settings.putAll(workload.getOverrides(OverrideScope.PRODUCER, region));
    return String.valueOf(settings.get("enable.idempotence")).strip().equalsIgnoreCase("false");
  }

  KafkaConsumer<byte[], byte[]> createGroupMember(Map<String, Object> groupSettings) {
    Map<String, Object> settings = new HashMap<>(groupSettings);
    settings.putAll(workload.getOverrides(OverrideScope.CONSUMER, region));
    return createConsumer(settings);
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

  private Map<String, Object> createConfiguration(Map<String, ?> settings) {
    Map<String, Object> configuration =
        new HashMap<>(workload.getOverrides(OverrideScope.CLIENT, region));
    // JmxReporter has one lock per JVM, on which hundreds of consumers would queue in a rebalance.
    configuration.putIfAbsent("metric.reporters", "");
    configuration.put("bootstrap.servers", bootstrapServers.get());
    configuration.putAll(settings);
    return configuration;
  }
}
