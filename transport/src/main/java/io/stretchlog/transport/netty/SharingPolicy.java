package io.stretchlog.transport.netty;

/** Decides whether a loop's thread also runs its child loops. Confined to that thread. */
interface SharingPolicy {
  SharingPolicy NEVER = (_, _, _) -> false;

  /** Cumulative CPU times. Each read costs a system call per thread. */
  interface CpuClocks {
    long getHostCpuNanos();

    /** Includes the threads of the child loops. */
    long getTotalCpuNanos();
  }

  /** Is called after each iteration, which began with a wait for events of {@code idleNanos}. */
  boolean shouldShareThread(long nowNanos, long idleNanos, CpuClocks clocks);
}
