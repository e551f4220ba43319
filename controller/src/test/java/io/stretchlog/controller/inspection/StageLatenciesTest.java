package io.stretchlog.controller.inspection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.stretchlog.admin.LatencyInfo;
import io.stretchlog.controller.TestImages;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.StageLatency.Stage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StageLatenciesTest {
  @Test
  void bucketsOfARegionAreMergedBeforeThePercentiles() {
    List<LatencyInfo.Stage> stages =
        StageLatencies.describeLatency(
                TestImages.createCluster(9),
                Map.of(
                    1, createReport(20, 30, 49),
                    4, createReport(200, 300, 2),
                    7, createReport(20, 30, 49)))
            .stages();

    assertThat(stages).hasSize(2);
    assertThat(stages.getFirst())
        .isEqualTo(new LatencyInfo.Stage("a", "queue", null, 0, null, null, null, null));
    LatencyInfo.Stage link = stages.getLast();
    assertThat(link.peerRegion()).isEqualTo("b");
    assertThat(link.p50Millis()).isCloseTo(25.1, within(0.01));
    assertThat(link.p99Millis()).isCloseTo(250, within(0.01));
    assertThat(link.slowestBrokerId()).isEqualTo(4);
    assertThat(link.retransmissionsPerSecond()).isEqualTo(4.5);
  }

  private static Wire.NodeReport createReport(long lowerMillis, long upperMillis, long count) {
    Wire.NodeReport.Builder report = Wire.NodeReport.newBuilder();
    report
        .addLatenciesBuilder()
        .setStage(Stage.LINK)
        .setPeerRegion("b")
        .setRetransmissionsPerSecond(1.5)
        .addBucketsBuilder()
        .setLowerMicros(lowerMillis * 1000)
        .setUpperMicros(upperMillis * 1000)
        .setCount(count);
    report.addLatenciesBuilder().setStage(Stage.QUEUE);
    return report.build();
  }
}
