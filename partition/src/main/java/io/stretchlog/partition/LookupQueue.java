package io.stretchlog.partition;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds a broker's concurrent lookups of one kind. Each holds an index block or a batch in memory,
 * and occupies one of the threads that also read for consumers.
 */
final class LookupQueue {
  static final int MAX_RUNNING_COUNT = 4;
  private static final int MAX_QUEUED_COUNT = 65_536;

  /** The default request timeout of clients. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Lookup(long queuedNanos, Runnable start, Runnable refuse) {}

  private final EventLoop loop;
  private final ArrayDeque<Lookup> queuedLookups = new ArrayDeque<>();
  private int runningCount;

  LookupQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code start}, which must lead to one {@link #finishLookup}, or else {@code refuse}. */
  void submitLookup(Runnable start, Runnable refuse) {
    if (queuedLookups.size() >= MAX_QUEUED_COUNT) {
      refuse.run();
      return;
    }
    queuedLookups.add(new Lookup(loop.nanoTime(), start, refuse));
    startLookups();
  }

  void finishLookup() {
    runningCount--;
    loop.execute(this::startLookups);
  }

  private void startLookups() {
    while (runningCount < MAX_RUNNING_COUNT && !queuedLookups.isEmpty()) {
      Lookup lookup = queuedLookups.remove();
      if (loop.nanoTime() - lookup.queuedNanos() > MAX_WAIT_NANOS) {
        lookup.refuse().run();
      } else {
        runningCount++;
        lookup.start().run();
      }
    }
  }
}
