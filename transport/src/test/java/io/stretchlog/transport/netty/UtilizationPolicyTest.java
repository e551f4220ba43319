package io.stretchlog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UtilizationPolicyTest implements SharingPolicy.CpuClocks {
  private static final long NEVER = -1;

  private final UtilizationPolicy policy = new UtilizationPolicy(0);
  private long nowMicros;
  private long hostCpuNanos;
  private long totalCpuNanos;
  private boolean isSharing;

  @Test
  void idleLoopsShareAThreadAfterOneSecond() {
    assertThat(runUntilChange(100, 900, 0.2)).isEqualTo(1_000);
    assertThat(runUntilChange(100, 900, 0.2)).isEqualTo(NEVER);
  }

  @Test
  void busyLoopsKeepTheirThreads() {
    assertThat(runUntilChange(500, 500, 2)).isEqualTo(NEVER);
  }

  @Test
  void threadWithoutIdleTimeIsSharedWhileItsIterationsAreShort() {
    runUntilChange(100, 900, 0.2);
    assertThat(runUntilChange(1_200, 0, 1)).isEqualTo(NEVER);
  }

  @Test
  void isolatedLongIterationsDoNotEndTheSharing() {
    runUntilChange(100, 900, 0.2);
    assertThat(runUntilChange(30_000, 50_000, 1)).isEqualTo(NEVER);
  }

  @Test
  void pauseOfTheProcessDoesNotEndTheSharing() {
    runUntilChange(100, 900, 0.2);
    nowMicros += 1_000_000;
    assertThat(runUntilChange(100, 0, 1)).isEqualTo(NEVER);
  }

  @Test
  void burstEndsTheSharingWithinSixtyMilliseconds() {
    runUntilChange(100, 900, 0.2);
    assertThat(runUntilChange(10_000, 0, 1)).isEqualTo(60);
  }

  @Test
  void failedTrialsBackOffUntilOneSucceeds() {
    runUntilChange(100, 900, 0.2);
    for (long expectedMillis : new long[] {2_000, 4_000, 8_000, 8_000}) {
      runUntilChange(10_000, 0, 1);
      assertThat(runUntilChange(500, 500, 1.2)).isEqualTo(expectedMillis);
    }
    runUntilChange(100, 900, 0.2);
    runUntilChange(10_000, 0, 1);
    assertThat(runUntilChange(500, 500, 1.2)).isEqualTo(1_000);
  }

  @Override
  public long getHostCpuNanos() {
    return hostCpuNanos;
  }

  @Override
  public long getTotalCpuNanos() {
    return totalCpuNanos;
  }

  /** Returns the milliseconds until the decision changes, or {@link #NEVER} after a minute. */
  private long runUntilChange(long busyMicros, long idleMicros, double busyThreadCount) {
    long startMicros = nowMicros;
    while (nowMicros - startMicros < 60_000_000) {
      nowMicros += busyMicros + idleMicros;
      hostCpuNanos += busyMicros * 1000;
      totalCpuNanos += (long) (busyThreadCount * (busyMicros + idleMicros) * 1000);
      if (policy.shouldShareThread(nowMicros * 1000, idleMicros * 1000, this) != isSharing) {
        isSharing = !isSharing;
        return (nowMicros - startMicros) / 1000;
      }
    }
    return NEVER;
  }
}
