package io.stretchlog.partition;

import com.google.protobuf.ByteString;
import io.stretchlog.partition.producer.ProducerState;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.ProducerCommand;
import io.stretchlog.partition.proto.PartitionProto.TransactionCommand;
import io.stretchlog.transport.FeatureLevel;

/** Encodes and checks the commands that take no offset. */
final class ControlCommands {
  /** Puts a zero where a batch has its magic byte. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[16]);

  private ControlCommands() {}

  static byte[] encodeCommand(ProducerCommand.Builder producerCommand) {
    return ControlCommand.newBuilder()
        .setPadding(PADDING)
        .setProducerCommand(producerCommand)
        .build()
        .toByteArray();
  }

  /** Returns whether this release can apply {@code command}. */
  static boolean isValid(ControlCommand command) {
    return switch (command.getCommandCase()) {
      case COMMAND_NOT_SET -> false;
      case RAISE_FEATURE_LEVEL -> command.getRaiseFeatureLevel() <= FeatureLevel.MAX_SUPPORTED;
      case PRODUCER_COMMAND -> isValid(command.getProducerCommand());
      case TRANSACTION_COMMAND -> isValid(command.getTransactionCommand());
      default -> true;
    };
  }

  private static boolean isValid(TransactionCommand command) {
    return command.getCommandCase() != TransactionCommand.CommandCase.COMMAND_NOT_SET;
  }

  private static boolean isValid(ProducerCommand command) {
    ByteString state = command.getRestore().getState();
    return command.getCommandCase() != ProducerCommand.CommandCase.COMMAND_NOT_SET
        && (state.isEmpty() || ProducerState.isDecodable(state.toByteArray()));
  }
}
