package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.replication.api.OutcomeQuery;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Translates the outcome of a proposal into an error and an offset. */
record ProposalAdapter(AppendCallback callback) implements ProposalCallback {
  /** For maintenance commands, which the next sweep proposes again if they fail. */
  static final ProposalAdapter IGNORE_OUTCOME = new ProposalAdapter((error, offset) -> {});

  private static final byte[] NO_OP =
      ControlCommand.newBuilder().setNoOp(true).build().toByteArray();

  private record BatchOutcomeQuery(LongConsumer listener) implements OutcomeQuery {
    @Override
    public byte[] getNoOpCommand() {
      return NO_OP;
    }

    @Override
    public void onApplied(long result) {
      listener.accept(result >= 0 ? result : Partitions.UNKNOWN);
    }

    @Override
    public void onFailed(ProposalFailure failure) {
      // The outcome stays unknown; a listener that took it for "not stored" would append a copy.
    }
  }

  @Override
  public void onLeaderless() {
    callback.onLeaderless();
  }

  @Override
  public @Nullable OutcomeQuery createOutcomeQuery(byte[] command) {
    return BatchHeader.isBatch(command)
        ? new BatchOutcomeQuery(callback.createOutcomeListener())
        : null;
  }

  @Override
  public void onApplied(long result) {
    callback.onApplied(result);
  }

  @Override
  public void onFailed(ProposalFailure failure) {
    PartitionError error =
        switch (failure) {
          case NO_LEADER -> PartitionError.UNAVAILABLE;
          case OUTCOME_UNKNOWN -> PartitionError.OUTCOME_UNKNOWN;
          case OVERLOADED -> PartitionError.OVERLOADED;
          case UNKNOWN_GROUP -> PartitionError.UNKNOWN_PARTITION;
        };
    callback.onComplete(error, Partitions.UNKNOWN);
  }
}
