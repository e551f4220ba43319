package io.stretchlog.partition;

import io.stretchlog.partition.producer.DisplacedBatches;
import io.stretchlog.partition.proto.PartitionProto.ProducerCommand;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.SessionView;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Updates the {@link DisplacedBatches} of a partition. Below feature level 2, only the gateway that
 * has seen a displacement knows it.
 */
final class DisplacementRecorder {
  private static final int MAX_LOCAL_BATCH_COUNT = 65_536;

  private final SessionView transport;
  private final Groups groups;

  /** Of all partitions, by {@link #computeLocalId}. */
  private final DisplacedBatches localBatches = new DisplacedBatches(MAX_LOCAL_BATCH_COUNT);

  DisplacementRecorder(SessionView transport, Groups groups) {
    this.transport = transport;
    this.groups = groups;
  }

  static ProducerCommand.Builder createRecordCommand(long producerId, byte[] stored, byte[] sent) {
    ProducerCommand.Builder command = ProducerCommand.newBuilder();
    command
        .getRecordDisplacementBuilder()
        .setProducerId(producerId)
        .setStoredHash(DisplacedBatches.computeHash(stored))
        .setSentHash(DisplacedBatches.computeHash(sent))
        .setSequence(BatchHeader.getFirstSequence(sent));
    return command;
  }

  static ProducerCommand.Builder createRemoveCommand(long producerId, byte[] batch) {
    ProducerCommand.Builder command = ProducerCommand.newBuilder();
    command
        .getRemoveDisplacementBuilder()
        .setProducerId(producerId)
        .setStoredHash(DisplacedBatches.computeHash(batch));
    return command;
  }

  /** See {@link Partitions#recordDisplacement}. */
  void recordDisplacement(long groupId, byte[] stored, byte[] sent, Consumer<Boolean> callback) {
    submitCommand(groupId, sent, id -> createRecordCommand(id, stored, sent), callback);
  }

  /** See {@link Partitions#removeDisplacement}. */
  void removeDisplacement(long groupId, byte[] batch, Consumer<Boolean> callback) {
    // The displacement may have been recorded before the level rose.
    localBatches.applyCommand(
        createRemoveCommand(computeLocalId(groupId, batch), batch).build(), 0);
    submitCommand(groupId, batch, id -> createRemoveCommand(id, batch), callback);
  }

  /** As {@link DisplacedBatches#detectRenumberedRetry}, for the displacements of this gateway. */
  boolean detectRenumberedRetry(long groupId, byte[] batch) {
    return localBatches.detectRenumberedRetry(computeLocalId(groupId, batch), batch, 0);
  }

  private void submitCommand(
      long groupId,
      byte[] batch,
      LongFunction<ProducerCommand.Builder> commandForId,
      Consumer<Boolean> callback) {
    if (transport.getFeatureLevel() < FeatureLevel.LEVEL_2) {
      localBatches.applyCommand(commandForId.apply(computeLocalId(groupId, batch)).build(), 0);
      callback.accept(true);
    } else {
      groups.propose(
          groupId,
          ControlCommands.encodeCommand(commandForId.apply(BatchHeader.getProducerId(batch))),
          new ProposalAdapter((error, _) -> callback.accept(error == PartitionError.NONE)));
    }
  }

  /**
   * Producer ids are random and group ids are small, so the results are as unique as the former.
   */
  private static long computeLocalId(long groupId, byte[] batch) {
    return BatchHeader.getProducerId(batch) ^ Long.reverse(groupId);
  }
}
