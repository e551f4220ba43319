package io.stretchlog.controller.inspection;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A survey takes 100 ms, and its result is its number. */
class SharedSurveyTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedLoop loop = scheduler.createLoop();
  private final List<Integer> results = new ArrayList<>();
  private int surveyCount;
  private final SharedSurvey<Integer> survey =
      new SharedSurvey<>(
          loop, 10, callback -> loop.scheduleMillis(100, () -> callback.accept(++surveyCount)));

  private void requestResultAndRun(long durationMillis) {
    loop.execute(() -> survey.requestResult(results::add));
    scheduler.runForMillis(durationMillis);
  }

  @Test
  void resultIsReusedForTenTimesItsDuration() {
    requestResultAndRun(50);
    requestResultAndRun(1_000);
    requestResultAndRun(100);
    requestResultAndRun(200);

    assertThat(results).containsExactly(1, 1, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000, 60_000})
  void pauseDuringASurveyDoesNotKeepItsResultOverTenSeconds(long pauseMillis) {
    requestResultAndRun(50);
    loop.pause();
    scheduler.runForMillis(pauseMillis);
    loop.resume();
    scheduler.runForMillis(5_000);
    requestResultAndRun(200);

    assertThat(results).containsExactly(1, 2);
  }
}
