package io.stretchlog.replication.host;

import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;

/**
 * Runs the deferred work of all touched groups once per event loop batch, so that one WAL write and
 * one message per peer serve them all, and tells groups when their writes are durable.
 */
public final class FlushScheduler {
  private static final long BACKPRESSURE_POLL_MILLIS = 2;

  private record PendingWrite(long position, Replica replica, long sizeBytes) {}

  private final EventLoop loop;
  private final WriteAheadLog wal;
  private final Runnable flushPeers;
  private final Runnable flushTask = this::flush;
  private final ArrayDeque<Replica> dirtyReplicas = new ArrayDeque<>();
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final ArrayDeque<PendingWrite> pendingHardStates = new ArrayDeque<>();
  private final DroppedEntries droppedEntries = new DroppedEntries();
  private final SharedLimit.Share unreportedLimit;
  private boolean isScheduled;
  private boolean isPollingBackpressure;
  private boolean isStopped;

  FlushScheduler(
      EventLoop loop, WriteAheadLog wal, Runnable flushPeers, SharedLimit.Share unreportedLimit) {
    this.unreportedLimit = unreportedLimit;
    this.loop = loop;
    this.wal = wal;
    this.flushPeers = flushPeers;
  }

  public void stop() {
    isStopped = true;
  }

  public void requestFlush() {
    loop.assertInEventLoop();
    if (!isScheduled) {
      isScheduled = true;
      loop.executeAfterBatch(flushTask);
    }
  }

  /** The caller ensures that {@code replica} is listed once until it is flushed. */
  void addDirtyReplica(Replica replica) {
    dirtyReplicas.add(replica);
    requestFlush();
  }

  /** Each group's window bounds only its own pending writes; this bounds their sum. */
  boolean isSaturated() {
    return unreportedLimit.isExceeded();
  }

  /** They are requested again when half of the limit is free. */
  DroppedEntries getDroppedEntries() {
    return droppedEntries;
  }

  void awaitDurable(long position, Replica replica, long sizeBytes) {
    pendingWrites.add(new PendingWrite(position, replica, sizeBytes));
    unreportedLimit.addBytes(sizeBytes);
    requestFlush();
  }

  /** Like {@link #awaitDurable}, but backpressure does not delay the report. */
  void awaitDurableHardState(long position, Replica replica) {
    pendingHardStates.add(new PendingWrite(position, replica, 0));
    awaitDurable(position, replica, 0);
  }

  /**
   * Reports the durable writes to their groups. While storage lags the reports wait, which stops
   * this node's leaders and acknowledgements, and so pushes back on every producer upstream. Those
   * of terms and votes do not, because their elections would time out and repeat.
   */
  public void reportDurableWrites() {
    boolean isBackpressured = wal.isBackpressured();
    long durablePosition = wal.getDurablePosition();
    while (!pendingHardStates.isEmpty()
        && pendingHardStates.getFirst().position() <= durablePosition) {
      PendingWrite write = pendingHardStates.remove();
      if (isBackpressured) {
        write.replica().onDurable(write.position());
      }
    }
    if (isBackpressured) {
      pollBackpressure();
      return;
    }
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().position() <= durablePosition) {
      PendingWrite write = pendingWrites.remove();
      unreportedLimit.addBytes(-write.sizeBytes());
      write.replica().onDurable(durablePosition);
    }
    while (!droppedEntries.isEmpty()
        && unreportedLimit.getBytes() <= unreportedLimit.getMaxBytes() / 2
        && !isSaturated()) {
      droppedEntries.requestOldest();
    }
  }

  private void pollBackpressure() {
    if (!isPollingBackpressure && !isStopped) {
      isPollingBackpressure = true;
      loop.scheduleMillis(
          BACKPRESSURE_POLL_MILLIS,
          () -> {
            isPollingBackpressure = false;
            reportDurableWrites();
          });
    }
  }

  private void flush() {
    if (isStopped) {
      return;
    }
    while (!dirtyReplicas.isEmpty()) {
      dirtyReplicas.remove().flush();
    }
    isScheduled = false;
    wal.flush();
    flushPeers.run();
  }
}
