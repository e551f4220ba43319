package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.StatusHistory;
import org.junit.jupiter.api.Test;

/** The samples behind the status page's charts. */
class StatusHistoryTest extends GateFixture {
  @Test
  void samplesSurviveARestartOfEachController() {
    startCluster(1);
    cluster.scheduler.runForMillis(120_000);

    for (int controllerId : SimulatedCluster.CONTROLLER_IDS) {
      cluster.kill(controllerId);
      cluster.scheduler.runForMillis(3_000);
      cluster.start(controllerId);
      cluster.scheduler.runForMillis(3_000);
    }

    for (String region : SimulatedCluster.REGIONS) {
      StatusHistory history =
          cluster.getAdmin(region).call("GET", StatusHistory.PATH, null).parse(StatusHistory.class);
      assertThat(history.samples()).hasSizeGreaterThan(24);
      assertThat(history.samples()).extracting(StatusHistory.Sample::timeMillis).isSorted();
      assertThat(history.nowMillis() - history.samples().getFirst().timeMillis())
          .isGreaterThan(120_000);
    }
  }
}
