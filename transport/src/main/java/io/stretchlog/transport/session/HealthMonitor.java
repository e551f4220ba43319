package io.stretchlog.transport.session;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.SessionOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Polls the health checks on the core loop, and tells the control loop the result. */
final class HealthMonitor {
  private record Check(String name, BooleanSupplier isHealthy) {}

  private final EventLoop coreLoop;
  private final SessionOptions options;
  private final List<Check> checks = new ArrayList<>();

  // Written by the core loop.
  private volatile long pollCount;
  private volatile @Nullable String failedCheck;
  private boolean stopped;

  // Owned by the control loop.
  private long observedPollCount;
  private long lastProgressNanos;

  HealthMonitor(EventLoop coreLoop, SessionOptions options) {
    this.coreLoop = coreLoop;
    this.options = options;
  }

  void addCheck(String name, BooleanSupplier isHealthy) {
    checks.add(new Check(name, isHealthy));
  }

  /** Polls the checks now and periodically, until {@link #stop}. */
  void pollChecks() {
    if (stopped) {
      return;
    }
    String failure = null;
    for (Check check : checks) {
      if (!check.isHealthy().getAsBoolean()) {
        failure = "health check '" + check.name() + "' failed";
      }
    }
    failedCheck = failure;
    pollCount = pollCount + 1;
    coreLoop.scheduleAligned(options.heartbeatIntervalMillis(), this::pollChecks);
  }

  void stop() {
    stopped = true;
  }

  /** Returns why the node is unhealthy, or null. Called on the control loop. */
  @Nullable String findProblem(long runningNanos) {
    long count = pollCount;
    if (count != observedPollCount) {
      observedPollCount = count;
      lastProgressNanos = runningNanos;
    }
    long stuckMillis = TimeUnit.NANOSECONDS.toMillis(runningNanos - lastProgressNanos);
    return stuckMillis > options.stallTimeoutMillis() ? "core loop is stuck" : failedCheck;
  }
}
