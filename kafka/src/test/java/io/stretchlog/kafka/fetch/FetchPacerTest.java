package io.stretchlog.kafka.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchPacerTest {
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final long[] windowIndexes = new long[1_000];
  private long nowNanos;

  FetchPacerTest() {
    Arrays.fill(windowIndexes, FetchPacer.NO_WINDOW);
  }

  /** Spreads the appends over the sessions, and returns the interval that follows. */
  private long simulateSecond(FetchPacer pacer, int sessionCount, int appendCount) {
    for (int index = 0; index < appendCount; index++) {
      int sessionIndex = index % sessionCount;
      windowIndexes[sessionIndex] = pacer.countAppend(windowIndexes[sessionIndex]);
    }
    nowNanos += MILLISECONDS.toNanos(1_000);
    return pacer.getIntervalNanos(nowNanos);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 0, 0",
    "1, 1, 100000, 16",
    "1, 24, 4000, 8",
    "1, 48, 8000, 32",
    "2, 24, 4000, 32",
    "1, 800, 800, 5",
    "1, 1000, 100000, 50"
  })
  void intervalFollowsAppendRateAndActiveSessionCount(
      int loopCount, int sessionCount, int appendCount, int expectedMillis) {
    FetchPacer pacer = new FetchPacer(MAX_INTERVAL_NANOS, loopCount, nowNanos);
    assertThat(simulateSecond(pacer, sessionCount, appendCount))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @Test
  void sessionsCountOnlyInWindowsWithTheirAppends() {
    FetchPacer pacer = new FetchPacer(MAX_INTERVAL_NANOS, 1, nowNanos);
    assertThat(simulateSecond(pacer, 100, 8_000)).isEqualTo(MAX_INTERVAL_NANOS);
    assertThat(simulateSecond(pacer, 1, 8_000)).isEqualTo(MILLISECONDS.toNanos(16));
    assertThat(simulateSecond(pacer, 100, 8_000)).isEqualTo(MAX_INTERVAL_NANOS);
  }
}
