package io.stretchlog.controller.inspection;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one survey of the brokers for all waiting requests, and reuses its result for a multiple of
 * its duration, so that the brokers' cost does not depend on the number of requests.
 */
final class SharedSurvey<T> {
  private final EventLoop loop;
  private final int reuseToDurationRatio;
  private final Consumer<Consumer<T>> survey;
  private final List<Consumer<T>> callbacks = new ArrayList<>();
  private @Nullable T result;

  SharedSurvey(EventLoop loop, int reuseToDurationRatio, Consumer<Consumer<T>> survey) {
    this.loop = loop;
    this.reuseToDurationRatio = reuseToDurationRatio;
    this.survey = survey;
  }

  void requestResult(Consumer<T> callback) {
    if (result != null) {
      callback.accept(result);
      return;
    }
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      long startNanos = loop.nanoTime();
      survey.accept(newResult -> finishSurvey(newResult, loop.nanoTime() - startNanos));
    }
  }

  private void finishSurvey(T newResult, long durationNanos) {
    result = newResult;
    loop.scheduleNanos(durationNanos * reuseToDurationRatio, () -> result = null);
    var waiting = List.copyOf(callbacks);
    callbacks.clear();
    waiting.forEach(callback -> callback.accept(newResult));
  }
}
