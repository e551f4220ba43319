package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes with one node id, at different addresses. */
class DuplicateProcessTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 1).startAll();

  @ParameterizedTest
  @ValueSource(ints = {3, 1003})
  void replacedProcessStopsWhenItResumesAndItsReplacementStaysRegistered(int nodeId) {
    SimulatedProcess old = cluster.getProcess(nodeId);
    old.node().pause();
    startReplacement(nodeId);
    cluster.awaitInSync();
    long version = cluster.getImage().getVersion();
    cluster.fatalErrorHandler =
        (_, error) -> {
          cluster.fatalErrors.add(error);
          old.node().kill();
        };

    old.node().resume();
    cluster.scheduler.runForMillis(15_000);

    assertThat(cluster.getImage().getVersion()).isEqualTo(version);
    assertThat(cluster.fatalErrors).singleElement().asString().contains("another process runs");
    cluster.awaitInSync();
  }

  @Test
  void replacementThatStartsBeforeTheLostSessionsHaveEndedKeepsRunning() {
    cluster.powerOff(3);
    startReplacement(3);
    cluster.awaitInSync();
    assertThat(cluster.fatalErrors).isEmpty();
  }

  private void startReplacement(int nodeId) {
    cluster.wipeDisk(nodeId);
    cluster.relocate(nodeId, "c");
    cluster.start(nodeId);
  }
}
