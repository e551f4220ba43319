package io.stretchlog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollTimerTest {
  @ParameterizedTest
  @CsvSource({"0, 200, 800", "0, 700, 700", "0, 1500, 500", "0, 2500, -500", "5000, 200, -4200"})
  void pauseFollowsTheWork(long blockedNanos, long workNanos, long expectedPauseNanos) {
    PollTimer timer = new PollTimer(1_000, 0);
    timer.startInterval(0);
    timer.startWork(blockedNanos);
    timer.extendInterval(blockedNanos + workNanos);
    assertThat(timer.getRemainingNanos(blockedNanos + workNanos)).isEqualTo(expectedPauseNanos);
  }
}
