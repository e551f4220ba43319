package io.stretchlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.Message.Append;
import io.stretchlog.raft.Message.AppendAck;
import io.stretchlog.raft.Message.InstallSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Node 0 leads term 1, indexes 1 to 3 are committed and compacted, and node 1 sends a message. */
class ContradictionTest {
  private final SimulatedGroup group = SimulatedGroup.createSettled();
  private final List<Boolean> divergences = new ArrayList<>();

  static Stream<Arguments> listContradictions() {
    return Stream.of(
        Arguments.of(2, createAppend(2, 3, 2), true),
        Arguments.of(2, createAppend(2, 2, 1, createEntry(3, 2)), true),
        Arguments.of(2, createSnapshot(2, new TermStart(2, 3)), true),
        Arguments.of(2, createSnapshot(2, new TermStart(5, 7)), false),
        Arguments.of(2, createAppend(2, 3, 1, createEntry(4, 3)), false),
        Arguments.of(2, createAppend(1, 3, 1), false),
        Arguments.of(0, new AppendAck(1, 9, 3, 9, 0), false));
  }

  @ParameterizedTest
  @MethodSource("listContradictions")
  void receiverStopsAndKeepsItsLog(int nodeId, Message message, boolean hasDiverged) {
    deliver(nodeId, message);
    group.sentMessages.clear();
    group.advanceTime(10_000);

    assertThat(divergences).containsExactly(hasDiverged);
    assertThat(group.getNode(nodeId).getLeader()).isNull();
    assertThat(group.getNode(nodeId).getLastIndex()).isEqualTo(3);
    assertThat(group.sentMessages)
        .noneMatch(sent ->
            sent.from().nodeId() == nodeId && !(sent.message() instanceof Message.StepDown));
  }

  @Test
  void forcedConfigurationResumesAStoppedReplica() {
    deliver(2, createAppend(2, 3, 2));
    group.getReplica(2).call(node -> node.forceConfiguration(group.listIds(2, 3, 4), null));
    group.advanceTime(10_000);
    assertThat(group.getNode(2).isLeaderReady()).isTrue();
  }

  private void deliver(int nodeId, Message message) {
    group.propose(0);
    group.propose(0);
    group.settle();
    SimulatedReplica receiver = group.getReplica(nodeId);
    receiver.checkpoint();
    receiver.stopListener = (_, hasDiverged) -> divergences.add(hasDiverged);
    receiver.call(node -> node.step(group.getReplica(1).id, message));
  }

  private static Append createAppend(
      long term, long previousIndex, long previousTerm, Entry... entries) {
    return new Append(term, previousIndex, previousTerm, List.of(entries), 0, 9, 0, true, 0);
  }

  private static Entry createEntry(long index, long term) {
    return new Entry(index, term, Entry.Type.NO_OP, null, new byte[0]);
  }

  private static InstallSnapshot createSnapshot(long term, TermStart lastRow) {
    return new InstallSnapshot(
        term,
        new SnapshotMetadata(
            9, term, Configuration.EMPTY, 0, List.of(new TermStart(1, 1), lastRow)),
        new byte[0]);
  }
}
