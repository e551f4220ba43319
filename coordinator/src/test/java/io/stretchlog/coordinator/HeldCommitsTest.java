package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An isolated gateway holds a commit, so that its client has no reason to resend it. */
class HeldCommitsTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster = new GroupCluster(1);
  private final TestConnection client = cluster.connect(1);

  @BeforeEach
  void isolateGateway() {
    client.commit(GROUP_ID, 20);
    cluster.network.isolateRegion("b");
  }

  @Test
  void commitSucceedsAfterAnOutageWithinTheClientsTimeout() {
    var commit = client.sendCommit(GROUP_ID, 30);
    cluster.scheduler.runForMillis(20_000);
    assertThat(commit).isNotDone();
    cluster.network.heal();
    assertThat(client.await(commit)).isEqualTo(Errors.NONE);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(30);
  }

  @Test
  void commitFailsJustBeforeTheClientsTimeout() {
    var commit = client.sendCommit(GROUP_ID, 30);
    cluster.scheduler.runForMillis(28_500);
    assertThat(commit).isNotDone();
    cluster.scheduler.runForMillis(1_000);
    assertThat(commit).isCompletedWithValue(Errors.NOT_COORDINATOR);
  }

  @Test
  void gatewayReleasesTheClientIfItsRegionHasABetterOne() {
    var commit = client.sendCommit(GROUP_ID, 30);
    cluster.scheduler.runForMillis(5_000);
    assertThat(commit).isNotDone();
    cluster.areGatewaysDraining = true;
    cluster.scheduler.runForMillis(100);
    assertThat(commit).isCompletedWithValue(Errors.NOT_COORDINATOR);
  }

  @Test
  void heldCommitDoesNotUndoASeekThroughAnotherRegion() {
    var abandoned = client.sendCommit(GROUP_ID, 30);
    cluster.scheduler.runForMillis(5_000);
    // The second connection replaces the record of the connection that the first one superseded.
    cluster.connect(0).commit(GROUP_ID, 5);
    cluster.scheduler.runForMillis(1_000);
    cluster.connect(0).commit(GROUP_ID, 10);
    cluster.scheduler.runForMillis(5_000);
    cluster.network.heal();
    assertThat(client.await(abandoned)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.connect(0).fetchOffset(GROUP_ID)).isEqualTo(10);
  }
}
