package io.stretchlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link RaftNode#hasCaughtUpWithLeader}. */
class CatchUpTest {
  private final SimulatedGroup group = SimulatedGroup.createSettled();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningFollowerHasCaughtUpOnceItHasAppliedWhatItMissed(boolean needsSnapshot) {
    assertThat(group.getNode(0).hasCaughtUpWithLeader()).isTrue();
    assertThat(group.getNode(2).hasCaughtUpWithLeader()).isTrue();
    group.isolate(2);
    assertThat(group.getNode(2).hasCaughtUpWithLeader()).isFalse();
    long index = group.propose(0);
    group.settle();
    if (needsSnapshot) {
      group.getReplica(0).checkpoint();
    }

    group.heal();

    RaftNode follower = group.getNode(2);
    while (group.runHop()) {
      assertThat(follower.hasCaughtUpWithLeader()).isEqualTo(follower.getAppliedIndex() >= index);
    }
    assertThat(follower.hasCaughtUpWithLeader()).isTrue();
  }
}
