package io.stretchlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClockTest {
  private final SimulatedMesh mesh = new SimulatedMesh(1, 6);
  private final ClusterClock clock =
      new ClusterClock(mesh.nodes[0].getLoop(), mesh.getTransport(0));

  @ParameterizedTest
  @CsvSource({"0, 86400000", "0, -86400000", "1, 86400000", "1, -86400000"})
  void wrongClocksOfOneRegionMoveNeitherTime(int regionIndex, long errorMillis) {
    mesh.nodes[regionIndex].getLoop().setWallClockOffsetMillis(errorMillis);
    mesh.nodes[regionIndex + 3].getLoop().setWallClockOffsetMillis(errorMillis);
    for (int step = 0; step < 20; step++) {
      assertIsCurrent(clock.getTimeMillis());
      assertIsCurrent(clock.getConfirmedTimeMillis());
      assertThat(clock.isTimeConfirmed()).isTrue();
      mesh.scheduler.runForMillis(30);
    }

    killRegion(2);

    assertIsCurrent(clock.getTimeMillis());
    assertIsCurrent(clock.getConfirmedTimeMillis() - Math.min(0, errorMillis));
    assertThat(clock.isTimeConfirmed()).isEqualTo(errorMillis > 0);
  }

  @Test
  void nodesOfOneRegionConfirmNoTime() {
    killRegion(1);
    killRegion(2);

    assertThat(clock.getConfirmedTimeMillis()).isEqualTo(ClusterClock.UNKNOWN);
    assertThat(clock.isTimeConfirmed()).isFalse();
    assertIsCurrent(clock.getTimeMillis());
  }

  @Test
  void isolatedNodeKeepsTheVotesOfTheOtherRegions() {
    mesh.nodes[0].getLoop().setWallClockOffsetMillis(-86_400_000);
    assertThat(clock.isTimeAgreed()).isTrue();

    killRegion(1);
    killRegion(2);

    assertIsCurrent(clock.getTimeMillis());
    assertThat(clock.isTimeAgreed()).isFalse();
  }

  @Test
  void heartbeatsFromBeforeAPauseDoNotSetTheTimeBack() {
    clock.keepRefreshed();
    mesh.scheduler.runForMillis(1_000);
    mesh.nodes[0].pause();
    mesh.scheduler.runForMillis(8_000);
    mesh.nodes[0].resume();

    for (int step = 0; step < 200; step++) {
      assertIsCurrent(clock.getTimeMillis());
      mesh.scheduler.runForMillis(10);
    }
  }

  private void killRegion(int regionIndex) {
    mesh.nodes[regionIndex].getLoop().kill();
    mesh.nodes[regionIndex + 3].getLoop().kill();
    mesh.scheduler.runForMillis(20_000);
  }

  private void assertIsCurrent(long timeMillis) {
    long trueMillis = mesh.scheduler.getWallClockMillis();
    assertThat(timeMillis).isBetween(trueMillis - 500, trueMillis);
  }
}
