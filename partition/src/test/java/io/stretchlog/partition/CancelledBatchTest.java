package io.stretchlog.partition;

import static io.stretchlog.partition.PartitionError.NONE;
import static io.stretchlog.partition.PartitionError.OUT_OF_ORDER_SEQUENCE;
import static io.stretchlog.partition.TestBatches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.producer.CancelledBatches;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.transport.FeatureLevel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt that a gateway still holds is not stored after another has refused its retry. */
class CancelledBatchTest {
  private final PartitionCluster fixture = new PartitionCluster(1, 1);

  /** Node 4 has no replica. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void heldAttemptAndItsSuccessorAreRefused(int gatewayNodeId) {
    startCluster(FeatureLevel.LEVEL_3);
    assertThat(appendBatch(0, 0, 1)).isEqualTo(NONE);
    assertThat(cancelBatch(gatewayNodeId, 1, 1)).isEqualTo(OUT_OF_ORDER_SEQUENCE);

    assertThat(appendBatch(0, 1, 1)).isEqualTo(OUT_OF_ORDER_SEQUENCE);
    assertThat(appendBatch(0, 2, 1)).isEqualTo(OUT_OF_ORDER_SEQUENCE);
    assertThat(appendBatch(1, 0, 1)).isEqualTo(NONE);
    assertThat(appendBatch(1, 1, 1)).isEqualTo(NONE);
  }

  @Test
  void partsOfASplitFirstBatchAreStored() {
    startCluster(FeatureLevel.LEVEL_3);
    assertThat(cancelBatch(1, 0, 4)).isEqualTo(OUT_OF_ORDER_SEQUENCE);

    assertThat(appendBatch(0, 0, 4)).isEqualTo(OUT_OF_ORDER_SEQUENCE);
    assertThat(appendBatch(0, 0, 2)).isEqualTo(NONE);
    assertThat(appendBatch(0, 2, 2)).isEqualTo(NONE);
  }

  @Test
  void storedBatchStaysAcknowledged() {
    startCluster(FeatureLevel.LEVEL_3);
    assertThat(appendBatch(0, 0, 1)).isEqualTo(NONE);

    assertThat(cancelBatch(1, 0, 1)).isEqualTo(NONE);
    assertThat(appendBatch(0, 0, 1)).isEqualTo(NONE);
  }

  @Test
  void nothingIsCancelledWhileAReplicaMayRunThePreviousRelease() {
    startCluster(FeatureLevel.LEVEL_2);
    assertThat(cancelBatch(1, 0, 1)).isEqualTo(OUT_OF_ORDER_SEQUENCE);

    assertThat(appendBatch(0, 0, 1)).isEqualTo(NONE);
  }

  @Test
  void snapshotHasTheLatestCancellations() {
    PartitionState state = new PartitionState();
    state.applyControlCommand(
        1, ControlCommand.newBuilder().setRaiseFeatureLevel(FeatureLevel.LEVEL_2).build());
    for (int producerId = 0; producerId <= 1_024; producerId++) {
      ControlCommand.Builder command = ControlCommand.newBuilder();
      command
          .getProducerCommandBuilder()
          .setCancelBatch(
              CancelledBatches.createBatchId(createIdempotentBatch(producerId, 0, 0, 1)));
      state.applyControlCommand(2 + producerId, command.build());
    }
    state = new PartitionState(state.buildSnapshot().build());

    assertThat(state.applyBatch(createIdempotentBatch(0, 0, 0, 1))).isZero();
    assertThat(state.applyBatch(createIdempotentBatch(1, 0, 0, 1)))
        .isEqualTo(ApplyResult.encodeError(OUT_OF_ORDER_SEQUENCE));
  }

  private void startCluster(int featureLevel) {
    fixture.cluster.network.setFeatureLevel(featureLevel);
    fixture.start();
  }

  private PartitionError appendBatch(int epoch, int sequence, int recordCount) {
    byte[] batch = createIdempotentBatch(7, epoch, sequence, recordCount);
    return fixture.awaitResult(
        callback -> fixture.getHost(2).append(1, batch, (error, _) -> callback.accept(error)));
  }

  private PartitionError cancelBatch(int nodeId, int sequence, int recordCount) {
    byte[] batch = createIdempotentBatch(7, 0, sequence, recordCount);
    return fixture.awaitResult(callback ->
        fixture
            .getHost(nodeId)
            .findDuplicate(
                1, batch, /* cancelsBatch= */ true, (error, _) -> callback.accept(error)));
  }
}
