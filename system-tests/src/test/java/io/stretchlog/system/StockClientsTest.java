package io.stretchlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stock Java clients against real broker and controller processes. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class StockClientsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String TOPIC = "events";

  @TempDir private Path directory;

  private static Map<String, Object> configure(
      LocalCluster cluster, String region, Map<String, Object> settings) throws IOException {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", cluster.getBootstrapServers(region));
    return config;
  }

  private static Map<String, Object> configureScram(String userName) {
    return Map.of(
        "security.protocol", "SASL_PLAINTEXT",
        "sasl.mechanism", "SCRAM-SHA-256",
        "sasl.jaas.config",
            "%s required username=\"%s\" password=\"%2$s-secret\";"
                .formatted(ScramLoginModule.class.getName(), userName));
  }

  /** Sends 100 keyed records, waits for their acknowledgements and returns their values. */
  private static List<String> produceValues(Map<String, Object> config, String prefix)
      throws Exception {
    List<String> values = IntStream.range(0, 100).mapToObj(index -> prefix + "-" + index).toList();
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (var sent :
          values.stream()
              .map(value -> producer.send(new ProducerRecord<>(TOPIC, value, value)))
              .toList()) {
        sent.get();
      }
    }
    return values;
  }

  /** Reads {@code count} values as a member of {@code groupId}, and commits. */
  private static List<String> consumeValues(Map<String, Object> config, String groupId, int count) {
    config.putAll(Map.of("group.id", groupId, "auto.offset.reset", "earliest"));
    List<String> values = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(TOPIC));
      long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
      while (values.size() < count && System.nanoTime() - deadlineNanos < 0) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
      }
      consumer.commitSync();
    }
    return values;
  }

  @Test
  void recordsAndOffsetsCrossRegionsAndSurviveKillingEveryProcess() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(directory, LoopOptions.addLoops(new LocalOptions()))) {
      try (Admin admin = Admin.create(configure(cluster, "a", Map.of()))) {
        admin.createTopics(List.of(new NewTopic(TOPIC, 6, (short) 3))).all().get();
      }
      List<String> values = new ArrayList<>();
      for (String region : LocalCluster.REGIONS) {
        values.addAll(produceValues(configure(cluster, region, Map.of()), region));
      }
      assertThat(consumeValues(configure(cluster, "b", Map.of()), "readers", values.size()))
          .containsExactlyInAnyOrderElementsOf(values);

      cluster.killAll();
      for (String region : LocalCluster.REGIONS) {
        cluster.startRegion(region);
      }
      cluster.awaitReady(TIMEOUT);
      List<String> laterValues = produceValues(configure(cluster, "b", Map.of()), "later");
      assertThat(consumeValues(configure(cluster, "c", Map.of()), "readers", laterValues.size()))
          .containsExactlyInAnyOrderElementsOf(laterValues);
      values.addAll(laterValues);
      assertThat(
              consumeValues(
                  configure(cluster, "a", Map.of("group.protocol", "consumer")),
                  "others",
                  values.size()))
          .containsExactlyInAnyOrderElementsOf(values);
    }
  }

  @Test
  void usersAndAclsApplyInEveryRegion() throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("root-password"), "root-secret\n");
    var security =
        new ClientSecurityConfig(
            null, true, new ClientSecurityConfig.BootstrapUser("root", passwordFile), List.of());
    LocalOptions options =
        new LocalOptions().changeConfig(config -> config.withClientSecurity(security));
    try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), options);
        Admin root = Admin.create(configure(cluster, "a", configureScram("root")))) {
      root.createTopics(
              List.of(new NewTopic(TOPIC, 2, (short) 3), new NewTopic("private", 1, (short) 3)))
          .all()
          .get();
      AccessControlEntry allowAlice =
          new AccessControlEntry("User:alice", "*", AclOperation.ALL, AclPermissionType.ALLOW);
      root.createAcls(
              List.of(
                  new AclBinding(
                      new ResourcePattern(ResourceType.TOPIC, TOPIC, PatternType.LITERAL),
                      allowAlice),
                  new AclBinding(
                      new ResourcePattern(ResourceType.GROUP, "alice-", PatternType.PREFIXED),
                      allowAlice)))
          .all()
          .get();
      var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
      root.alterUserScramCredentials(
              List.of(new UserScramCredentialUpsertion("alice", credential, "alice-secret")))
          .all()
          .get();
      for (String region : LocalCluster.REGIONS) {
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(() -> {
              try (Admin alice =
                  Admin.create(configure(cluster, region, configureScram("alice")))) {
                assertThat(alice.listTopics().names().get()).containsExactly(TOPIC);
              }
            });
      }

      List<String> values = produceValues(configure(cluster, "b", configureScram("alice")), "b");
      assertThat(
              consumeValues(
                  configure(cluster, "c", configureScram("alice")), "alice-1", values.size()))
          .containsExactlyInAnyOrderElementsOf(values);
      assertThatThrownBy(
              () -> consumeValues(configure(cluster, "c", configureScram("alice")), "bob-1", 1))
          .isInstanceOf(GroupAuthorizationException.class);
    }
  }
}
