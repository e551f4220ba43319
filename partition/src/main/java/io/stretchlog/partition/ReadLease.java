package io.stretchlog.partition;

import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Bounds the staleness of a replica: while the lease is held, the replica has every record that was
 * committed more than {@link #DURATION_MILLIS} ago. A replica that is cut off or paused cannot know
 * whether it has been removed, and {@link TombstoneHorizon} does not wait for a removed one, so it
 * keeps tombstones longer by that duration instead. Only reads renew a lease.
 */
final class ReadLease {
  static final long DURATION_MILLIS = 5_000;

  private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(DURATION_MILLIS);

  private final EventLoop loop;
  private final Groups groups;
  private final long groupId;
  private final List<Consumer<Boolean>> callbacks = new ArrayList<>();
  private volatile long expiryNanos;

  ReadLease(EventLoop loop, Groups groups, long groupId) {
    this.loop = loop;
    this.groups = groups;
    this.groupId = groupId;
    expiryNanos = loop.nanoTime();
  }

  /** Returns whether the lease is held, and renews it if half of its duration has passed. */
  boolean tryUse() {
    if (callbacks.isEmpty() && isRenewalDue()) {
      renewLease(_ -> {});
    }
    return isHeld();
  }

  /** Thread-safe. */
  boolean isHeld() {
    return expiryNanos - loop.nanoTime() > 0;
  }

  /** Thread-safe. */
  boolean isRenewalDue() {
    return expiryNanos - loop.nanoTime() < DURATION_NANOS / 2;
  }

  /** Passes whether the lease is held after the running or a new renewal; never inside the call. */
  void renewLease(Consumer<Boolean> callback) {
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      // The caller may run inside the application of an entry.
      loop.execute(this::requestConfirmation);
    }
  }

  private void requestConfirmation() {
    long startNanos = loop.nanoTime();
    groups.confirmRead(
        groupId,
        isConfirmed -> {
          if (isConfirmed) {
            expiryNanos = startNanos + DURATION_NANOS;
          }
          boolean isHeld = isHeld();
          List<Consumer<Boolean>> completedCallbacks = List.copyOf(callbacks);
          callbacks.clear();
          completedCallbacks.forEach(callback -> callback.accept(isHeld));
        });
  }
}
