package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createIdempotentBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every gateway learns whether a success implies that the batch's predecessors are stored. */
class ResumedEpochTest implements AppendCallback {
  private final PartitionCluster fixture = new PartitionCluster(1, 1);
  private final ArrayDeque<String> results = new ArrayDeque<>();

  /** Node 4 has no replica. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void marksEverySuccessUntilTheNextEpoch(int gatewayNodeId) {
    startCluster(FeatureLevel.LEVEL_2);

    assertThat(appendBatch(2, 0, 128)).isEqualTo("resumed 0");
    assertThat(appendBatch(gatewayNodeId, 0, 128)).isEqualTo("resumed 0");
    assertThat(appendBatch(gatewayNodeId, 0, 129)).isEqualTo("resumed 1");
    assertThat(appendBatch(gatewayNodeId, 0, 127)).isEqualTo("OUT_OF_ORDER_SEQUENCE -1");
    assertThat(appendBatch(gatewayNodeId, 1, 0)).isEqualTo("NONE 2");
    assertThat(appendBatch(gatewayNodeId, 1, 1)).isEqualTo("NONE 3");
    assertThat(fixture.consumeRange(gatewayNodeId, 1, 0, 4)).hasSize(4);
  }

  @Test
  void marksNothingWhileAGatewayMayRunThePreviousRelease() {
    startCluster(FeatureLevel.LEVEL_1);

    assertThat(appendBatch(2, 0, 128)).isEqualTo("NONE 0");
  }

  private void startCluster(int featureLevel) {
    fixture.cluster.network.setFeatureLevel(featureLevel);
    fixture.start();
  }

  private String appendBatch(int nodeId, int epoch, int sequence) {
    byte[] batch = createIdempotentBatch(7, epoch, sequence, 1);
    BatchHeader.setResumable(batch, true);
    fixture.getHost(nodeId).append(1, batch, this);
    fixture.scheduler.runUntil(() -> !results.isEmpty(), 3_000);
    return results.remove();
  }

  @Override
  public void onComplete(PartitionError error, long baseOffset) {
    results.add(error + " " + baseOffset);
  }

  @Override
  public void onStoredInResumedEpoch(long baseOffset) {
    results.add("resumed " + baseOffset);
  }
}
