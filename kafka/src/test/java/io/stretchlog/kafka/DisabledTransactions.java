package io.stretchlog.kafka;

import io.stretchlog.partition.PartitionTransactions;
import io.stretchlog.partition.proto.PartitionProto.ProducerDescription;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.partition.transaction.OpenTransaction;
import java.util.List;
import java.util.function.Consumer;

/** The partitions of a cluster that does not accept transactions. */
final class DisabledTransactions implements PartitionTransactions {
  @Override
  public CoordinatorClient findCoordinator() {
    return null;
  }

  @Override
  public OpenTransaction findOpenTransaction(long groupId, long producerId) {
    return null;
  }

  @Override
  public void describeProducers(long groupId, Consumer<List<ProducerDescription>> callback) {
    callback.accept(List.of());
  }

  @Override
  public void resolveOrphan(
      long groupId, long producerId, short maxEpoch, Consumer<OrphanOutcome> callback) {
    callback.accept(OrphanOutcome.ENDED);
  }
}
