package io.stretchlog.controller.inspection;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one survey of the brokers for all waiting requests, and reuses its result for a multiple of
 * its duration, so that the brokers' cost does not depend on the number of requests.
 */
final class SharedSurvey<T> {
  /** From the start of a survey, whose duration includes any pause of this process. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final int reuseToDurationRatio;
  private final Consumer<Consumer<T>> survey;
  private final List<Consumer<T>> callbacks = new ArrayList<>();
  private @Nullable T result;
  private long expiryNanos;

  SharedSurvey(EventLoop loop, int reuseToDurationRatio, Consumer<Consumer<T>> survey) {
    this.loop = loop;
    this.reuseToDurationRatio = reuseToDurationRatio;
    this.survey = survey;
  }

  void requestResult(Consumer<T> callback) {
    if (result != null && loop.nanoTime() - expiryNanos < 0) {
      callback.accept(result);
      return;
    }
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      long startNanos = loop.nanoTime();
      survey.accept(newResult -> finishSurvey(newResult, startNanos));
    }
  }

  private void finishSurvey(T newResult, long startNanos) {
    long durationNanos = loop.nanoTime() - startNanos;
    result = newResult;
    expiryNanos = startNanos + Math.min(durationNanos * (1 + reuseToDurationRatio), MAX_AGE_NANOS);
    var waiting = List.copyOf(callbacks);
    callbacks.clear();
    waiting.forEach(callback -> callback.accept(newResult));
  }
}
