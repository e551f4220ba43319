package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.Message.Append;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.replication.api.ReplicationStats;
import io.stretchlog.replication.forwarding.OriginTable;
import io.stretchlog.replication.forwarding.PayloadReferences;
import java.util.List;
import org.junit.jupiter.api.Test;

class PayloadReferencesTest {
  private static final ProposalId ID = new ProposalId(0x1234_5678_9abc_def0L, 1, 1);

  private final byte[] command = ListStateMachine.createCommand(7, 1000);
  private final Append referencingAppend =
      PayloadReferences.insert(
          new Append(
              1,
              1,
              1,
              List.of(new Entry(2, 1, Entry.Type.COMMAND, ID, command)),
              1,
              2,
              0,
              false,
              0),
          OriginTable.getNodeId(ID.origin()),
          0);
  private final ReplicationStats stats = new ReplicationStats();

  @Test
  void referenceResolvesToTheProposersCopy() {
    assertThat(referencingAppend.entries().getFirst().payload()).hasSize(Integer.BYTES);

    Append resolved = PayloadReferences.resolve(referencingAppend, _ -> command.clone(), stats);

    assertThat(resolved.entries().getFirst().payload()).isEqualTo(command);
  }

  /** A process that is resumed from a machine snapshot reuses its proposal ids. */
  @Test
  void referenceDoesNotResolveToAnotherCommandWithTheSameId() {
    byte[] otherCommand = command.clone();
    otherCommand[command.length - 1] ^= 1;

    assertThat(PayloadReferences.resolve(referencingAppend, _ -> otherCommand, stats)).isNull();
    assertThat(stats.getReferenceMissCount()).isEqualTo(1);
  }
}
