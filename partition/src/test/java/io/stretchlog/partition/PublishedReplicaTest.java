package io.stretchlog.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.loop.LoopPartitionClient;
import io.stretchlog.partition.loop.PartitionOwner;
import io.stretchlog.transport.SimulatedLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What client loops read of a replica without its owner's help. */
class PublishedReplicaTest {
  private static final long GROUP_ID = 1;
  private static final int RECORDS_PER_BATCH = 3;

  private record Client(SimulatedLoop loop, PartitionClient partitions) {}

  private final PartitionCluster fixture = new PartitionCluster(1, 1);

  private Client startClient(int nodeId, String name) {
    SimulatedLoop ownerLoop = fixture.cluster.getNode(nodeId).loop();
    SimulatedLoop loop = ownerLoop.startChildLoop(name, 1_000_000);
    PartitionHost host = fixture.getHost(nodeId);
    var owner =
        new PartitionOwner(ownerLoop, host, host.getPublishedReplicas(), host::renewReadLease);
    long startNanos = loop.nanoTime();
    return new Client(
        loop, new LoopPartitionClient(loop, List.of(owner), _ -> 0, host, () -> startNanos));
  }

  @Test
  void changeThatOneLoopHasAcknowledgedIsVisibleOnALoopThatLags() {
    fixture.start();
    PartitionClient writer = startClient(1, "writer").partitions();
    Client reader = startClient(1, "reader");
    reader.loop().pauseThread();

    for (int index = 0; index < 2; index++) {
      fixture.<Long>awaitResult(callback ->
          writer.append(
              GROUP_ID, fixture.createDistinctBatch(), (_, offset) -> callback.accept(offset)));
    }
    assertThat(reader.partitions().readFromMemory(GROUP_ID, 0, 1 << 20).batches()).hasSize(2);

    fixture.<OffsetResult>awaitResult(
        callback -> writer.deleteRecords(GROUP_ID, RECORDS_PER_BATCH, callback));
    assertThat(reader.partitions().findView(GROUP_ID).logStartOffset())
        .isEqualTo(RECORDS_PER_BATCH);
    assertThat(reader.partitions().readFromMemory(GROUP_ID, 0, 1 << 20)).isNull();
  }

  @Test
  void listenerLearnsOfEveryAppendAndOfTheDeletion() {
    fixture.start();
    PartitionClient client = startClient(2, "reader").partitions();
    List<PartitionView> views = new ArrayList<>();
    assertThat(client.addAppendListener(GROUP_ID, _ -> views.add(client.findView(GROUP_ID))))
        .isTrue();

    for (int count = 1; count <= 3; count++) {
      fixture.appendBatches(1, 1);
      fixture.scheduler.runForMillis(200);
      assertThat(views.getLast().endOffset()).isEqualTo((long) count * RECORDS_PER_BATCH);
    }
    fixture.getHost(2).deletePartition(GROUP_ID);
    fixture.scheduler.runForMillis(10);

    assertThat(views.getLast()).isNull();
    assertThat(client.addAppendListener(GROUP_ID, _ -> {})).isFalse();
  }

  @Test
  void readsRenewTheLeaseOfACompactedTopicAndEndWithItIfTheOwnerIsStuck() {
    fixture.settings = PartitionSettings.parseTopicConfig(Map.of("cleanup.policy", "compact"));
    fixture.start().appendBatches(1, 1);
    PartitionClient client = startClient(1, "reader").partitions();
    assertThat(client.readFromMemory(GROUP_ID, 0, 1)).isNull();
    fixture.<ReadResult>awaitResult(callback -> client.read(GROUP_ID, 0, 1, 0, callback));

    for (long millis = 0; millis < 2 * ReadLease.DURATION_MILLIS; millis += 500) {
      assertThat(client.readFromMemory(GROUP_ID, 0, 1)).as("after %d ms", millis).isNotNull();
      fixture.scheduler.runForMillis(500);
    }
    fixture.cluster.getNode(1).loop().pauseThread();
    fixture.scheduler.runForMillis(ReadLease.DURATION_MILLIS);

    assertThat(client.readFromMemory(GROUP_ID, 0, 1)).isNull();
  }

  @Test
  void viewFollowsTheLossAndReturnOfTheLeaderWithoutAnAppend() {
    fixture.start().appendBatches(1, 1);
    PartitionClient client = startClient(2, "reader").partitions();
    assertThat(client.findView(GROUP_ID).isEndCurrent()).isTrue();

    fixture.cluster.network.isolateNode(2);
    fixture.scheduler.runForMillis(5_000);
    assertThat(client.findView(GROUP_ID).isEndCurrent()).isFalse();

    fixture.cluster.network.heal();
    fixture.scheduler.runForMillis(5_000);
    assertThat(client.findView(GROUP_ID).isEndCurrent()).isTrue();
  }

  @Test
  void queryRunsOnTheOwnerAndAnswersOnTheCaller() {
    fixture.start();
    Client client = startClient(1, "reader");
    SimulatedLoop ownerLoop = fixture.cluster.getNode(1).loop();

    List<Boolean> checks =
        fixture.awaitResult(callback ->
            client
                .partitions()
                .<Boolean>queryPartition(
                    GROUP_ID,
                    (_, responder) -> responder.accept(ownerLoop.inEventLoop()),
                    ranOnOwner ->
                        callback.accept(List.of(ranOnOwner, client.loop().inEventLoop()))));

    assertThat(checks).containsExactly(true, true);
  }
}
