package io.stretchlog.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.proto.PartitionProto.LocalProgress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AppendTimelineTest {
  @Test
  void fewSamplesCoverAWeekAndNeverOverstateAnAge() {
    AppendTimeline timeline = new AppendTimeline();
    long nowMillis = Duration.ofDays(7).toMillis();
    // One record per millisecond, so an offset equals its append time.
    for (long timeMillis = 5_000; timeMillis <= nowMillis; timeMillis += 5_000) {
      timeline.addSample(timeMillis, timeMillis);
    }

    for (long ageMillis = 10_000; ageMillis < nowMillis; ageMillis += ageMillis / 10) {
      assertThat(nowMillis - timeline.findOffsetOlderThan(ageMillis, nowMillis))
          .isBetween(ageMillis, ageMillis * 3 / 2);
    }
    LocalProgress.Builder progress = LocalProgress.newBuilder();
    timeline.writeSamples(progress);
    assertThat(progress.getSampleEndOffsetsCount()).isLessThan(60);
  }
}
