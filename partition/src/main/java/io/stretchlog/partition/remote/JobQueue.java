package io.stretchlog.partition.remote;

import java.util.ArrayDeque;

/** Runs a bounded number of asynchronous jobs at once, in the order of their submission. */
final class JobQueue {
  /** Must run {@code onComplete} once, possibly inside the call. */
  interface Job {
    void start(Runnable onComplete);
  }

  private final int maxRunningCount;
  private final ArrayDeque<Job> waitingJobs = new ArrayDeque<>();
  private int runningCount;
  private boolean isStarting;

  JobQueue(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  void submitJob(Job job) {
    waitingJobs.add(job);
    startJobs();
  }

  int getWaitingCount() {
    return waitingJobs.size();
  }

  /** Iterates, so that many jobs that complete at once do not overflow the stack. */
  private void startJobs() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (runningCount < maxRunningCount && !waitingJobs.isEmpty()) {
      runningCount++;
      waitingJobs
          .remove()
          .start(() -> {
            runningCount--;
            startJobs();
          });
    }
    isStarting = false;
  }
}
