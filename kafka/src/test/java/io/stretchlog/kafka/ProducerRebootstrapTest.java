package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Topic;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Broker 1 has partition 0, and moves real Java producers away from broker 2, which has partition
 * 1. No request of theirs times out.
 */
class ProducerRebootstrapTest {
  private static final Duration MAX_WAIT = Duration.ofSeconds(30);

  /** Longer than the delay between a failure and the first refusal. */
  private static final Duration TRIGGER_DELAY = Duration.ofMillis(750);

  /** One held request fills the pipeline, so no Metadata request can follow it. */
  private static final Map<String, Object> SEQUENTIAL_WITHOUT_IDEMPOTENCE =
      Map.of("enable.idempotence", false, "max.in.flight.requests.per.connection", 1);

  @AutoClose private final TestBroker healthy = new TestBroker();
  @AutoClose private final TestBroker failing = new TestBroker(2, config -> config);
  private final Topic topic =
      healthy.createTopic(
          new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21), List.of(11, 2, 21)), Map.of()));
  private final List<KafkaProducer<String, String>> producers = new ArrayList<>();

  @BeforeEach
  void joinBrokers() {
    failing.runOnLoop(() -> {
      failing.controller.applyChange(delta -> {
        delta.putTopic(topic);
        topic
            .groupIds()
            .forEach(id -> delta.putPartition(healthy.controller.getImage().getPartition(id)));
      });
      failing.controller.putBroker(
          1, "a", healthy.address.getHostString(), healthy.address.getPort());
      failing.health.setServing(2);
    });
    healthy.runOnLoop(() -> {
      healthy.health.setServing(2);
      healthy.controller.putBroker(
          2, "a", failing.address.getHostString(), failing.address.getPort());
    });
  }

  @AfterEach
  void closeProducers() {
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }

  private KafkaProducer<String, String> startProducer(Map<String, Object> overrides) {
    var producer = connectProducer(overrides);
    waitForBootstrapClose();
    return producer;
  }

  /**
   * Also waits for the refresh that the close causes. Later it could go to the silent broker, if
   * the healthy one had as many requests: see k13-metadata-to-idle-connection in the README.
   */
  private void waitForBootstrapClose() {
    await()
        .atMost(TestBroker.TIMEOUT)
        .during(Duration.ofMillis(200))
        .untilAsserted(() -> {
          for (var producer : producers) {
            assertThat(producer.metrics().values())
                .filteredOn(metric -> metric.metricName().name().equals("connection-count"))
                .singleElement()
                .satisfies(metric -> assertThat(metric.metricValue()).isEqualTo(2.0));
            var metadata = (Metadata) findField(producer, "metadata").get(producer);
            assertThat(metadata.updateRequested()).isFalse();
          }
        });
  }

  /** Returns a producer that has written one record to each partition. */
  private KafkaProducer<String, String> connectProducer(Map<String, Object> overrides) {
    Map<String, Object> settings =
        new HashMap<>(Map.of("request.timeout.ms", 600_000, "client.id", "shared"));
    settings.putAll(overrides);
    var producer = healthy.createProducer(settings);
    producers.add(producer);
    assertAcknowledged(List.of(sendRecord(producer, 0), sendRecord(producer, 1)));
    return producer;
  }

  private static Future<?> sendRecord(KafkaProducer<String, String> producer, int partitionIndex) {
    return producer.send(new ProducerRecord<>("t", partitionIndex, null, "value"));
  }

  /** Returns when {@code broker} has the record in a request of its own, which it never answers. */
  private Future<?> sendHeldRecord(KafkaProducer<String, String> producer, TestBroker broker) {
    broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
    int heldCount = broker.callOnLoop(broker.partitions.heldAppends::size);
    Future<?> send = sendRecord(producer, broker.equals(healthy) ? 0 : 1);
    broker.waitUntil(() -> broker.partitions.heldAppends.size() > heldCount);
    return send;
  }

  private static void commitOldestAppend(TestBroker broker) {
    broker.runOnLoop(() -> {
      if (!broker.partitions.heldAppends.isEmpty()) {
        broker.partitions.commitAppend(broker.partitions.heldAppends.removeFirst());
      }
    });
  }

  private void reportFailure(Reason reason) throws InterruptedException {
    healthy.runOnLoop(() -> healthy.health.setDegraded(reason, 2));
    Thread.sleep(TRIGGER_DELAY);
  }

  private static void assertAcknowledged(List<? extends Future<?>> sends) {
    sends.forEach(send -> assertThat(send).succeedsWithin(MAX_WAIT));
  }

  private long getEndOffset(int partitionIndex) {
    return healthy.callOnLoop(
        () -> healthy.partitions.getEndOffset(topic.getGroupId(partitionIndex)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abandonsItsRequestAndRepeatsNoOther(boolean isIdempotent) throws Exception {
    var producer = startProducer(isIdempotent ? Map.of() : SEQUENTIAL_WITHOUT_IDEMPOTENCE);
    Future<?> heldSend = sendHeldRecord(producer, failing);
    reportFailure(Reason.UNRESPONSIVE);

    assertAcknowledged(List.of(sendRecord(producer, 0), heldSend));

    assertThat(List.of(getEndOffset(0), getEndOffset(1))).containsExactly(2L, 1L);
  }

  /** An expected failure: see docs/known-issues.md. The held send should be acknowledged. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void knownIssueProducerWithoutIdempotenceAsksTheSilentBrokerUnlessItsPipelineIsFull(
      boolean isDegradedFirst) throws Exception {
    var producer = startProducer(Map.of("enable.idempotence", false));
    Future<?> heldSend = sendHeldRecord(producer, failing);
    if (isDegradedFirst) {
      reportFailure(Reason.LATE_RESPONSES);
      assertAcknowledged(List.of(sendRecord(producer, 0)));
      Thread.sleep(500);
    }
    reportFailure(Reason.UNRESPONSIVE);

    assertAcknowledged(List.of(sendRecord(producer, 0)));
    Thread.sleep(3_000);

    assertThat(heldSend).isNotDone();
  }

  /** With three requests at the silent broker, every refresh goes to the healthy one. */
  @Test
  void abandonsItsRequestsWhileItsFirstBootstrapConnectionIsOpen() throws Exception {
    var producer = connectProducer(Map.of("enable.idempotence", false));
    List<Future<?>> sends = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      sends.add(sendHeldRecord(producer, failing));
    }
    healthy.runOnLoop(() -> healthy.health.setDegraded(Reason.UNRESPONSIVE, 2));

    // A new topic causes a refresh at once.
    healthy.createTopic("other", 1);
    sends.add(producer.send(new ProducerRecord<>("other", "value")));

    assertAcknowledged(sends);
    assertThat(getEndOffset(1)).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE_RESPONSES", "SLOW_PROCESS"})
  void withIdempotenceAbandonsItsRequestToABrokerThatStalls(Reason reason) throws Exception {
    var producer = startProducer(Map.of());
    Future<?> heldSend = sendHeldRecord(producer, failing);
    reportFailure(reason);

    assertAcknowledged(List.of(sendRecord(producer, 0), heldSend));

    assertThat(getEndOffset(0)).isEqualTo(2);
    assertThat(getEndOffset(1)).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"DISK_FULL", "SLOW_DISK"})
  void keepsItsRequestToADegradedBroker(Reason reason) throws Exception {
    var producer = startProducer(Map.of());
    Future<?> heldSend = sendHeldRecord(producer, failing);
    reportFailure(reason);

    assertAcknowledged(List.of(sendRecord(producer, 0)));
    Thread.sleep(2_000);

    assertThat(heldSend).isNotDone();
    assertThat(getEndOffset(1)).isZero();
  }

  @Test
  void withoutIdempotenceWaitsForADegradedBrokerUntilItIsSilent() throws Exception {
    var producer = startProducer(SEQUENTIAL_WITHOUT_IDEMPOTENCE);
    Future<?> heldSend = sendHeldRecord(producer, failing);
    reportFailure(Reason.LATE_RESPONSES);
    assertAcknowledged(List.of(sendRecord(producer, 0)));
    Thread.sleep(500);
    assertThat(getEndOffset(1)).isZero();

    reportFailure(Reason.UNRESPONSIVE);

    assertAcknowledged(List.of(sendRecord(producer, 0), heldSend));
  }

  /** Without a new topic it is an expected failure: every send should be acknowledged. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void losesNoBatchIfTheAbandonedBrokerRespondsInEveryPoll(boolean hasNewTopic) throws Exception {
    var producer =
        startProducer(
            Map.of(
                "enable.idempotence", false,
                "linger.ms", 0,
                "max.in.flight.requests.per.connection", 100));
    List<Future<?>> sends = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      sends.add(sendHeldRecord(producer, failing));
    }
    reportFailure(Reason.UNRESPONSIVE);
    runBeforeEachPoll(
        producer,
        () -> {
          if (failing.callOnLoop(failing.partitions.heldAppends::size) > 1) {
            commitOldestAppend(failing);
          }
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        });

    if (!hasNewTopic) {
      assertAcknowledged(List.of(sendRecord(producer, 0)));
      Thread.sleep(5_000);
      assertThat(sends.getLast()).isNotDone();
      return;
    }
    healthy.createTopic("other", 1);
    sends.add(producer.send(new ProducerRecord<>("other", "value")));

    assertAcknowledged(sends);
    assertThat(getEndOffset(1)).isPositive();
  }

  /** The connection becomes idle after the first step, so the fourth picks it in half the cases. */
  @ParameterizedTest
  @ValueSource(ints = {100, 600})
  void recoversFromAMetadataRequestOnAnIdleConnectionToTheSilentBroker(int retryBackoffMillis)
      throws Exception {
    List<Future<?>> heldSends = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      var producer = connectProducer(Map.of("retry.backoff.ms", retryBackoffMillis));
      // A broker cannot distinguish producers of one client id whose correlation ids differ by one.
      // NodeCheckTest has that stall as an expected failure.
      for (int requestIndex = 0; requestIndex < 10 * i; requestIndex++) {
        Future<?> send = sendRecord(producer, 0);
        producer.flush();
        assertAcknowledged(List.of(send));
      }
    }
    waitForBootstrapClose();
    producers.forEach(producer -> heldSends.add(sendHeldRecord(producer, failing)));
    reportFailure(Reason.UNRESPONSIVE);
    failing.runOnLoop(() ->
        failing
            .service
            .listLoopRegistries()
            .forEach(registry -> registry.decorateHandler(ApiKeys.METADATA, _ -> _ -> {})));
    List<Future<?>> sends = new ArrayList<>();
    for (var producer : producers) {
      Future<?> send = sendRecord(producer, 0);
      sends.add(send);
      while (!send.isDone() && producer.partitionsFor("t").getFirst().leader() != null) {
        Thread.sleep(1);
      }
      commitOldestAppend(failing);
    }

    assertAcknowledged(heldSends);
    assertAcknowledged(sends);
  }

  @Test
  void abandonsABrokerThatGoesSilentAfterItHasLeftTheGateways() throws Exception {
    var producer = startProducer(Map.of());
    Future<?> heldSend = sendHeldRecord(producer, failing);
    reportFailure(Reason.NO_SESSION);
    reportFailure(Reason.UNRESPONSIVE);

    assertAcknowledged(List.of(sendRecord(producer, 0), heldSend));
  }

  /** Also makes broker 2's response the last of its poll; the selector's order is arbitrary. */
  private static void runBeforeEachPoll(KafkaProducer<?, ?> producer, Runnable task)
      throws ReflectiveOperationException {
    Object owner = producer;
    for (String name : List.of("sender", "client", "selector")) {
      owner = findField(owner, name).get(owner);
    }
    @SuppressWarnings("serial")
    var receives =
        new LinkedHashMap<String, NetworkReceive>() {
          @Override
          public void clear() {
            super.clear();
            task.run();
          }

          @Override
          public Collection<NetworkReceive> values() {
            return super.values().stream()
                .sorted(Comparator.comparing(receive -> receive.source().equals("2")))
                .toList();
          }
        };
    findField(owner, "completedReceives").set(owner, receives);
  }

  private static Field findField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
