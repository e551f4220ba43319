package io.stretchlog.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.replication.api.OutcomeQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway learns after a heal what became of the batches that it had failed. */
class UnknownOutcomeTest implements AppendCallback {
  private final PartitionCluster fixture = new PartitionCluster(1, 1).start();
  private final List<PartitionError> errors = new ArrayList<>();
  private final List<Long> outcomes = new ArrayList<>();

  /** Node 4 has no replica. After 100 further batches, node 3 needs a snapshot. */
  @ParameterizedTest
  @CsvSource({"3, 1", "3, 100", "4, 1"})
  void reportsTheOffsetOfAStoredBatchAndNeverStoresALostOne(
      int gatewayNodeId, int missedBatchCount) {
    fixture.appendBatches(gatewayNodeId, 1);
    long lastIndex = getLeaderLastIndex();
    fixture.getHost(gatewayNodeId).append(1, fixture.createDistinctBatch(), this);
    fixture.scheduler.runUntil(() -> getLeaderLastIndex() > lastIndex, 100);
    fixture.cluster.network.isolateNode(gatewayNodeId);
    fixture.getHost(gatewayNodeId).append(1, fixture.createDistinctBatch(), this);
    fixture.scheduler.runForMillis(1_000);
    fixture.getHost(gatewayNodeId).append(1, fixture.createDistinctBatch(), this);
    fixture.appendBatches(1, missedBatchCount);
    fixture.scheduler.runForMillis(30_000);
    assertThat(errors)
        .containsExactly(
            PartitionError.OUTCOME_UNKNOWN,
            PartitionError.OUTCOME_UNKNOWN,
            PartitionError.UNAVAILABLE);
    assertThat(outcomes).isEmpty();

    fixture.cluster.network.heal();
    fixture.scheduler.runUntil(() -> outcomes.size() == 2, 3_000);
    assertThat(outcomes).containsExactly(3L, Partitions.UNKNOWN);
    assertThat(fixture.append(gatewayNodeId, 1, fixture.createDistinctBatch()).baseOffset())
        .isEqualTo(3L * (2 + missedBatchCount));
    assertThat(fixture.cluster.getNode(gatewayNodeId).host().getNode().getPendingProposalBytes())
        .isZero();
    fixture.assertReplicasEqual(1, 2, 3);
  }

  @Test
  void expiredQueryDoesNotReportAStoredBatchAsLost() {
    fixture.appendBatches(3, 1);
    long lastIndex = getLeaderLastIndex();
    fixture.getHost(3).append(1, fixture.createDistinctBatch(), this);
    fixture.scheduler.runUntil(() -> getLeaderLastIndex() > lastIndex, 100);
    fixture.cluster.network.isolateNode(3);
    fixture.scheduler.runForMillis(OutcomeQuery.TIMEOUT_MILLIS + 10_000);
    assertThat(errors).containsExactly(PartitionError.OUTCOME_UNKNOWN);
    assertThat(fixture.cluster.getNode(3).host().getNode().getPendingProposalBytes()).isZero();
    assertThat(outcomes).isEmpty();
  }

  private long getLeaderLastIndex() {
    return fixture.cluster.getNode(1).host().getStatus(1).lastIndex();
  }

  @Override
  public void onComplete(PartitionError error, long baseOffset) {
    errors.add(error);
  }

  @Override
  public LongConsumer createOutcomeListener() {
    return outcomes::add;
  }
}
