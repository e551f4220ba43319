package io.stretchlog.bench.load;

import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.RateSteps;
import io.stretchlog.bench.workload.Workload;
import java.time.Duration;
import java.time.Instant;

/** Monotonic microseconds since the start time that all shards of a run share. */
public final class RunClock {

  private final long windowStartMicros;
  private final long windowEndMicros;
  private final RateSteps steps;

  private volatile long startEpochMs;
  private volatile long startNanos;

  public RunClock(Workload workload, long startEpochMs) {
    windowStartMicros = workload.getMicros(Key.WARMUP_S);
    windowEndMicros = windowStartMicros + workload.getMicros(Key.DURATION_S);
    steps = new RateSteps(workload);
    setStartEpochMs(startEpochMs);
  }

  /** Moves the start time; only before any shard generates load. */
  public void setStartEpochMs(long startEpochMs) {
    this.startEpochMs = startEpochMs;
    Instant start = Instant.ofEpochMilli(startEpochMs);
    Instant now = Instant.now();
    startNanos = System.nanoTime() + Duration.between(now, start).toNanos();
  }

  public long getMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  public long getStartEpochMs() {
    return startEpochMs;
  }

  public long toEpochMs(long micros) {
    return startEpochMs + Math.floorDiv(micros, 1000);
  }

  public long getWindowStartMicros() {
    return windowStartMicros;
  }

  public long getWindowEndMicros() {
    return windowEndMicros;
  }

  RateSteps getSteps() {
    return steps;
  }

  /** Returns the whole seconds from the start of the window; negative in the warm-up. */
  int toWindowSecond(long micros) {
    return (int) Math.floorDiv(micros - windowStartMicros, 1_000_000);
  }

  public boolean isInWindow(long micros) {
    return micros >= windowStartMicros && micros < windowEndMicros;
  }

  /** Returns zero if {@code micros} has passed. */
  public Duration getTimeUntil(long micros) {
    return Duration.ofNanos(Math.max(0, micros - getMicros()) * 1000);
  }

  public void sleepUntil(long micros) throws InterruptedException {
    Thread.sleep(getTimeUntil(micros));
  }
}
