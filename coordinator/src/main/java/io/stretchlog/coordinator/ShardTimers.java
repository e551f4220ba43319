package io.stretchlog.coordinator;

import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a shard's timeouts on the event loop, and its background tasks on a worker. The library uses
 * distinct keys for the two kinds, so they share one table.
 */
final class ShardTimers
    implements CoordinatorTimer<CoordinatorRecord>, CoordinatorExecutor<CoordinatorRecord> {
  private static final Logger LOG = LoggerFactory.getLogger(ShardTimers.class);
  private static final long DEFAULT_RETRY_BACKOFF_MS = 500;

  /** The library's timer that deletes offsets and groups by the wall clock. */
  private static final String EXPIRATION_KEY = "expire-group-metadata";

  private final EventLoop loop;
  private final Executor worker;
  private final ClusterClock clock;
  private final Consumer<CoordinatorResult<Void, CoordinatorRecord>> writer;
  private final Map<String, Timer> timers = new HashMap<>();
  private final Map<String, Long> minExpiryNanosByKey = new HashMap<>();
  private boolean isClosed;

  ShardTimers(
      EventLoop loop,
      Executor worker,
      ClusterClock clock,
      Consumer<CoordinatorResult<Void, CoordinatorRecord>> writer) {
    this.loop = loop;
    this.worker = worker;
    this.clock = clock;
    this.writer = writer;
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    schedule(key, delay, unit, retry, DEFAULT_RETRY_BACKOFF_MS, operation);
  }

  @Override
  public void schedule(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      long retryBackoffMs,
      TimeoutOperation<CoordinatorRecord> operation) {
    if (isClosed) {
      return;
    }
    cancel(key);
    timers.put(
        key,
        loop.scheduleNanos(
            unit.toNanos(delay), () -> runOperation(key, retry, retryBackoffMs, operation)));
  }

  @Override
  public <R> boolean schedule(
      String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    if (isClosed || isScheduled(key)) {
      return false;
    }
    AtomicBoolean isCancelled = new AtomicBoolean();
    timers.put(key, () -> isCancelled.set(true));
    worker.execute(() -> {
      if (isCancelled.get()) {
        return;
      }
      TimeoutOperation<CoordinatorRecord> completion = runTask(task, operation);
      loop.execute(() -> {
        if (!isCancelled.get()) {
          runOperation(key, false, 0, completion);
        }
      });
    });
    return true;
  }

  @Override
  public void scheduleIfAbsent(
      String key,
      long delay,
      TimeUnit unit,
      boolean retry,
      TimeoutOperation<CoordinatorRecord> operation) {
    if (!isScheduled(key)) {
      schedule(key, delay, unit, retry, operation);
    }
  }

  @Override
  public boolean isScheduled(String key) {
    return timers.containsKey(key);
  }

  /**
   * Keeps a scheduled timer from expiring within {@code delayMillis}. Only the first call counts,
   * until the timer is cancelled or scheduled again.
   */
  void postponeTimer(String key, long delayMillis) {
    if (isScheduled(key)) {
      minExpiryNanosByKey.putIfAbsent(
          key, loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }
  }

  @Override
  public void cancel(String key) {
    minExpiryNanosByKey.remove(key);
    Timer timer = timers.remove(key);
    if (timer != null) {
      timer.cancel();
    }
  }

  /** Cancels all timers and ignores later ones. */
  void close() {
    isClosed = true;
    timers.values().forEach(Timer::cancel);
    timers.clear();
  }

  private void runOperation(
      String key,
      boolean retry,
      long retryBackoffMs,
      TimeoutOperation<CoordinatorRecord> operation) {
    long nowNanos = loop.nanoTime();
    long remainingNanos = minExpiryNanosByKey.getOrDefault(key, nowNanos) - nowNanos;
    if (remainingNanos > 0) {
      timers.put(
          key,
          loop.scheduleNanos(
              remainingNanos, () -> runOperation(key, retry, retryBackoffMs, operation)));
      return;
    }
    minExpiryNanosByKey.remove(key);
    timers.remove(key);
    if (key.equals(EXPIRATION_KEY) && !clock.isTimeConfirmed()) {
      schedule(key, retryBackoffMs, TimeUnit.MILLISECONDS, retry, retryBackoffMs, operation);
      return;
    }
    try {
      writer.accept(operation.generateRecords());
    } catch (RuntimeException e) {
      LOG.error("Coordinator timer {} failed (retry={})", key, retry, e);
      if (retry) {
        schedule(key, retryBackoffMs, TimeUnit.MILLISECONDS, true, retryBackoffMs, operation);
      }
    }
  }

  private static <R> TimeoutOperation<CoordinatorRecord> runTask(
      TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
    R result;
    try {
      result = task.run();
    } catch (Throwable failure) {
      return () -> operation.onComplete(null, failure);
    }
    return () -> operation.onComplete(result, null);
  }
}
