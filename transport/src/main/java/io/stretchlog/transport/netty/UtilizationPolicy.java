package io.stretchlog.transport.netty;

import java.util.concurrent.TimeUnit;

/**
 * Shares one thread until it falls behind, and again once the separate threads are idle enough.
 *
 * <p>A busy thread batches more, so its utilization says little; long iterations show that work
 * queues. The load of separate threads includes their wake-ups, so only a trial shows whether one
 * thread suffices. Failed trials back off. Work is measured in CPU time, because more threads do
 * not help a paused or starved process. See {@code journal/shared-loop-thread.md}.
 */
final class UtilizationPolicy implements SharingPolicy {
  /** The task quantum, so that one saturated loop exceeds it. */
  private static final long MAX_ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long MAX_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final double MAX_BUSY_THREAD_COUNT = 1.3;
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** A trial that ends sooner has failed. */
  private static final long TRIAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private boolean isSharing;
  private long changeNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long lastHostCpuNanos;
  private long windowStartNanos;
  private long windowStartCpuNanos;

  /** The time that recent iterations took beyond their limit, less the idle time between them. */
  private long excessNanos;

  UtilizationPolicy(long nowNanos) {
    changeNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  @Override
  public boolean shouldShareThread(long nowNanos, long idleNanos, CpuClocks clocks) {
    if (isSharing) {
      long hostCpuNanos = clocks.getHostCpuNanos();
      excessNanos =
          Math.max(0, excessNanos - idleNanos)
              + hostCpuNanos
              - lastHostCpuNanos
              - MAX_ITERATION_NANOS;
      lastHostCpuNanos = hostCpuNanos;
      if (excessNanos > MAX_EXCESS_NANOS) {
        stopSharing(nowNanos, clocks.getTotalCpuNanos());
      }
    } else if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow(nowNanos, clocks.getTotalCpuNanos());
      lastHostCpuNanos = clocks.getHostCpuNanos();
    }
    return isSharing;
  }

  private void stopSharing(long nowNanos, long totalCpuNanos) {
    boolean hasTrialFailed = nowNanos - changeNanos < TRIAL_NANOS;
    backoffNanos =
        hasTrialFailed ? Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS) : MIN_BACKOFF_NANOS;
    isSharing = false;
    changeNanos = nowNanos;
    startWindow(nowNanos, totalCpuNanos);
  }

  private void endWindow(long nowNanos, long totalCpuNanos) {
    double busyThreadCount =
        (totalCpuNanos - windowStartCpuNanos) / (double) (nowNanos - windowStartNanos);
    startWindow(nowNanos, totalCpuNanos);
    if (busyThreadCount < MAX_BUSY_THREAD_COUNT && nowNanos - changeNanos >= backoffNanos) {
      isSharing = true;
      changeNanos = nowNanos;
      excessNanos = 0;
    }
  }

  private void startWindow(long nowNanos, long totalCpuNanos) {
    windowStartNanos = nowNanos;
    windowStartCpuNanos = totalCpuNanos;
  }
}
