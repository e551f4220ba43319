package io.stretchlog.replication.host;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.Message;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.StateCodec;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.replication.proto.ReplicatedState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a peer's message that this node could not apply, before it changes any state. Once
 * committed, a malformed command would stop every replica, again after each restart.
 */
public final class MessageValidator {
  private MessageValidator() {}

  static void checkMessage(Message message, StateMachine stateMachine) throws IOException {
    try {
      if (message instanceof Message.Append append) {
        for (int i = 0; i < append.entries().size(); i++) {
          checkEntry(append.entries().get(i), stateMachine);
        }
      } else if (message instanceof Message.InstallSnapshot snapshot) {
        stateMachine.checkSnapshot(
            ReplicatedState.parseFrom(snapshot.state()).getStateMachine().toByteArray());
      }
    } catch (RuntimeException e) {
      // Checking has no side effects, so only the input can be at fault.
      throw new IOException(
          "malformed " + message.getClass().getSimpleName() + " message: " + e, e);
    }
  }

  public static void checkProposal(
      @Nullable ProposalId id, byte[] command, StateMachine stateMachine) throws IOException {
    if (id != null
        && (id.oldestPendingSequence() < 1 || id.oldestPendingSequence() > id.sequence())) {
      throw new IOException("malformed " + id);
    }
    stateMachine.checkCommand(command);
  }

  private static void checkEntry(Entry entry, StateMachine stateMachine) throws IOException {
    switch (entry.type()) {
      case COMMAND -> checkProposal(entry.proposalId(), entry.payload(), stateMachine);
      case CONFIGURATION -> StateCodec.decodeConfiguration(entry.payload());
      case NO_OP, REFERENCE -> {}
    }
  }
}
