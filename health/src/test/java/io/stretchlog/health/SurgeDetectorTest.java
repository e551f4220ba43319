package io.stretchlog.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.Node;
import io.stretchlog.transport.SessionOptions;
import org.junit.jupiter.api.Test;

class SurgeDetectorTest {
  private static final int TICK_MILLIS = 50;

  private final SurgeDetector detector =
      new SurgeDetector(
          HealthTimeouts.deriveFrom(Node.Role.BROKER, SessionOptions.DEFAULT, 10_000));

  private void recordTicks(int durationMillis, double bytesPerSecond, boolean isDelayed) {
    for (int millis = 0; millis < durationMillis; millis += TICK_MILLIS) {
      detector.recordTick(
          (long) (bytesPerSecond * TICK_MILLIS / 1000),
          isDelayed,
          MILLISECONDS.toNanos(TICK_MILLIS));
    }
  }

  @Test
  void theStartOfASurgeDoesNotCountAsTheUsualThroughput() {
    recordTicks(10_000, 4.8e6, false);
    recordTicks(250, 12e6, false);
    recordTicks(400, 7e6, true);
    assertThat(detector.explainsDelays()).isTrue();
  }

  @Test
  void aDelayAtAThroughputThatWasSustainedWithoutOneIsAFault() {
    recordTicks(10_000, 4.8e6, false);
    recordTicks(3_000, 7e6, false);
    recordTicks(2_000, 7e6, true);
    assertThat(detector.explainsDelays()).isFalse();
  }
}
