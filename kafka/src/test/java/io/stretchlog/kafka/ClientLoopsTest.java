package io.stretchlog.kafka;

import static io.stretchlog.kafka.FetchTest.createFetch;
import static io.stretchlog.kafka.FetchTest.listPartitions;
import static io.stretchlog.kafka.RawClient.createBatch;
import static io.stretchlog.kafka.RawClient.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What can go wrong only if connections are served by other loops than the core loop. */
class ClientLoopsTest {
  private static final int HEARTBEAT_VERSION = 4;
  private static final Tuning TUNING = Tuning.DEFAULTS.with(Settings.BROKER_CLIENT_LOOPS, 2);

  @AutoClose private final TestBroker broker = new TestBroker(TUNING);
  private final Topic topic = broker.createTopic("t", 1);
  @AutoClose private final RawClient first = broker.connect();
  @AutoClose private final RawClient second = broker.connect();
  private final List<KafkaRequest> heartbeats = new ArrayList<>();

  /** Runs {@code task} inside the first handler of {@code api}, so that its loop runs no task. */
  private void runBeforeFirstRequest(ApiKeys api, Runnable task) {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    decorateWith(
        api,
        () -> {
          if (isFirst.getAndSet(false)) {
            task.run();
          }
        });
  }

  private void decorateWith(ApiKeys api, Runnable task) {
    broker
        .service
        .listLoopRegistries()
        .forEach(registry ->
            registry.decorateHandler(
                api,
                handler ->
                    request -> {
                      task.run();
                      handler.handle(request);
                    }));
  }

  /** Blocks the core loop until the result is completed. */
  private CompletableFuture<Void> blockCoreLoop() {
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    broker.loop.execute(() -> {
      started.complete(null);
      release.orTimeout(TestBroker.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    });
    started.join();
    return release;
  }

  private void waitForRequestCount(long count) {
    TestBroker.waitOutsideLoop(() -> broker.service.getStats().listener().requestCount() == count);
    broker.clientLoops.forEach(loop -> CompletableFuture.runAsync(() -> {}, loop).join());
  }

  private void registerHeartbeats(boolean closesConnection) {
    broker.runOnLoop(() ->
        broker
            .service
            .getRegistry()
            .register(
                ApiKeys.HEARTBEAT,
                Ordering.PIPELINED,
                request -> {
                  heartbeats.add(request);
                  if (closesConnection) {
                    request.getConnection().closeWhenIdle();
                  }
                  request.respond(new HeartbeatResponseData());
                }));
  }

  @Test
  void spreadsConnectionsOverTheLoops() {
    Set<String> threadNames = ConcurrentHashMap.newKeySet();
    decorateWith(ApiKeys.PRODUCE, () -> threadNames.add(Thread.currentThread().getName()));

    assertThat(first.produceBatch("t", 0, createBatch(1)).baseOffset()).isZero();
    assertThat(second.produceBatch("t", 0, createBatch(1)).baseOffset()).isOne();

    assertThat(threadNames).hasSize(2).allMatch(name -> name.startsWith("test-client-"));
    assertThat(broker.service.getStats().produce().acknowledgedBatchCount()).isEqualTo(2);
  }

  @Test
  void requestSeesATopicThatWasCreatedWhileItsLoopWasBusy() {
    // A connection's first write waits for the core loop.
    first.produceBatch("t", 0, createBatch(1));
    runBeforeFirstRequest(ApiKeys.PRODUCE, () -> broker.createTopic("new", 1));

    first.sendTogether(
        RawClient.PRODUCE_VERSION,
        createProduce("t", 0, createBatch(1)),
        createProduce("new", 0, createBatch(1)));

    assertThat(first.receiveProduceResult().errorCode()).isZero();
    assertThat(first.receiveProduceResult().errorCode()).isZero();
  }

  @Test
  void fetchReturnsNoRecordsAfterAChangeThatCompletedWhileItRan() {
    first.produceBatch("t", 0, createBatch(1));
    runBeforeFirstRequest(
        ApiKeys.FETCH,
        () -> broker.runOnLoop(() -> broker.controller.deleteTopic(topic.id(), _ -> {})));

    var partition = listPartitions(first.exchange(createFetch(0, 0), 12)).getFirst();

    assertThat(partition.errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    assertThat(FetchResponse.recordsSize(partition)).isZero();
  }

  @Test
  void batchInTransitDoesNotOvertakeItsRefusedPredecessor() {
    first.identifyAs("librdkafka", "2.10.0");
    first.produceBatch("t", 0, createBatch(1));
    broker.runOnLoop(() -> broker.partitions.remainingRefusalCount = 1);
    CompletableFuture<Void> release = blockCoreLoop();
    for (int index = 0; index < 3; index++) {
      first.sendRequest(createProduce("t", 0, createBatch(1)).setTimeoutMs(60_000), 9);
    }
    waitForRequestCount(5);
    assertThat(broker.service.getStats().produce().requestCount()).isEqualTo(4);
    release.complete(null);

    for (int offset = 1; offset <= 3; offset++) {
      assertThat(first.receiveProduceResult().baseOffset()).isEqualTo(offset);
    }
  }

  @Test
  void clientLoopsAdmitNoMoreThanTheWindowWhileTheCoreLoopIsBusy() {
    first.produceBatch("t", 0, createBatch(1));
    second.produceBatch("t", 0, createBatch(1));
    long windowBytes = TUNING.get(Settings.KAFKA_PRODUCE_WINDOW_BYTES);
    int batchBytes = (int) (windowBytes / 4);
    CompletableFuture<Void> release = blockCoreLoop();
    for (RawClient client : List.of(first, second)) {
      for (int index = 0; index < 4; index++) {
        client.sendBatch("t", 0, createBatch(batchBytes));
      }
    }
    waitForRequestCount(10);
    long startedCount = broker.service.getStats().produce().requestCount() - 2;
    release.complete(null);

    // Two loops can pass the check at once.
    assertThat(startedCount).isBetween(4L, 5L);
    for (RawClient client : List.of(first, second)) {
      for (int index = 0; index < 4; index++) {
        assertThat(client.receiveProduceResult().errorCode()).isZero();
      }
    }
  }

  @Test
  void queryForEarlierWritesReachesEveryLoop() {
    for (RawClient client : List.of(first, second)) {
      client.identifyAsJavaClient();
      client.clientId = client == first ? "first" : "second";
      broker.runOnLoop(() -> broker.otherGateways.holdsTasks = true);
      client.sendBatch("t", 0, createBatch(1));
    }
    broker.waitUntil(() -> broker.otherGateways.queries.size() == 2);

    for (EarlierWriteQuery own :
        broker.callOnLoop(() -> List.copyOf(broker.otherGateways.queries))) {
      CompletableFuture<Boolean> isPending = new CompletableFuture<>();
      EarlierWriteQuery later = own.toBuilder().setCorrelationId(100).build();
      broker.runOnLoop(() -> broker.otherGateways.queryHandler.accept(later, isPending::complete));
      assertThat(isPending).succeedsWithin(TestBroker.TIMEOUT).isEqualTo(true);
    }
  }

  @Test
  void drainNeedsTheConfirmationOfEveryLoop() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    broker.runOnLoop(() -> broker.service.getView().setDraining(true));
    broker.waitUntil(broker.service::isDrained);
    CompletableFuture<Void> started = new CompletableFuture<>();
    broker
        .clientLoops
        .getLast()
        .execute(() -> {
          started.complete(null);
          release.join();
        });
    started.join();

    broker.runOnLoop(() -> broker.service.getView().setDraining(false));
    broker.runOnLoop(() -> broker.service.getView().setDraining(true));
    boolean isDrainedEarly = broker.callOnLoop(broker.service::isDrained);
    release.complete(null);

    assertThat(isDrainedEarly).isFalse();
    broker.waitUntil(broker.service::isDrained);
  }

  @Test
  void startsNoRequestWhileAnotherLoopIsStalled() {
    broker.health.hasStalledLoop = true;
    first.sendBatch("t", 0, createBatch(1));
    waitForRequestCount(1);
    assertThat(broker.service.getStats().produce().requestCount()).isZero();

    broker.health.hasStalledLoop = false;

    assertThat(first.receiveProduceResult().errorCode()).isZero();
  }

  @Test
  void relayedRequestDoesNotStartAfterAnAbsenceOfTheCoreLoop() throws Exception {
    registerHeartbeats(false);
    first.exchange(new HeartbeatRequestData(), HEARTBEAT_VERSION);
    CompletableFuture<Void> release = blockCoreLoop();
    first.sendRequest(new HeartbeatRequestData(), HEARTBEAT_VERSION);
    waitForRequestCount(2);
    broker.health.lastAbsenceNanos = System.nanoTime();
    release.complete(null);

    assertThat(first.isClosedByBroker()).isTrue();
    assertThat(broker.callOnLoop(heartbeats::size)).isOne();
  }

  @Test
  void relayedRequestDoesNotStartAfterItsPredecessorHasClosedTheConnection() throws Exception {
    registerHeartbeats(true);

    first.sendTogether(HEARTBEAT_VERSION, new HeartbeatRequestData(), new HeartbeatRequestData());

    assertThat(first.<HeartbeatResponseData>receiveResponse().errorCode()).isZero();
    assertThat(first.isClosedByBroker()).isTrue();
    assertThat(broker.callOnLoop(heartbeats::size)).isOne();
  }

  @Test
  void relayedRequestSeesTheRequestsThatWaitBehindIt() {
    broker.runOnLoop(
        () -> broker.service.getRegistry().register(ApiKeys.HEARTBEAT, heartbeats::add));

    first.sendTogether(HEARTBEAT_VERSION, new HeartbeatRequestData(), new HeartbeatRequestData());
    waitForRequestCount(2);
    broker.waitUntil(() -> heartbeats.size() == 1);
    Connection connection = broker.callOnLoop(() -> heartbeats.getFirst().getConnection());
    assertThat(broker.callOnLoop(connection::hasBacklog)).isTrue();

    broker.runOnLoop(() -> heartbeats.getFirst().respond(new HeartbeatResponseData()));
    broker.waitUntil(() -> heartbeats.size() == 2);
    assertThat(broker.callOnLoop(connection::hasBacklog)).isFalse();
  }

  @Test
  void relayedRequestSeesItsClientDisconnect() throws Exception {
    registerHeartbeats(false);
    first.exchange(new HeartbeatRequestData(), HEARTBEAT_VERSION);
    assertThat(broker.callOnLoop(() -> heartbeats.getFirst().isConnected())).isTrue();

    first.close();

    broker.waitUntil(() -> !heartbeats.getFirst().isConnected());
  }
}
