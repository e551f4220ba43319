package io.stretchlog.transport.netty;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child loops of one loop, and those of them that run on its thread. Confined to that thread.
 */
final class GuestLoops implements SharingPolicy.CpuClocks {
  private static final Logger LOG = LoggerFactory.getLogger(GuestLoops.class);

  /** Loaded only by a loop that has children. */
  private static final class Threads {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }

  private record Guest(PacedLoop loop, NestedEpoll sockets) {}

  private final PacedLoop host;
  private final SharingPolicy policy;
  private final List<PacedLoop> children = new ArrayList<>();
  private final List<Guest> guests = new ArrayList<>();
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private boolean isSharing;

  GuestLoops(PacedLoop host, SharingPolicy policy) {
    this.host = host;
    this.policy = policy;
  }

  void addChild(PacedLoop child) {
    children.add(child);
    if (isSharing) {
      child.invite(host);
    }
  }

  /** Takes over {@code child}, whose own thread has stopped running it. */
  void addGuest(PacedLoop child) {
    NestedEpoll sockets =
        isSharing ? NestedEpoll.register(child.getIoHandler(), host.getIoHandler()) : null;
    if (sockets == null) {
      child.releaseFromHost();
    } else {
      child.setHost(host);
      guests.add(new Guest(child, sockets));
    }
  }

  boolean isEmpty() {
    return guests.isEmpty();
  }

  /** Runs {@code task} at the end of {@link #runIteration}. */
  void deferTask(Runnable task) {
    deferredTasks.add(task);
  }

  /** Reads the requests first, so that the loops without sockets handle them in this iteration. */
  void runIteration() {
    for (Guest guest : guests) {
      if (guest.sockets().pollReadiness()) {
        guest.loop().runOnHost(true);
      }
    }
    for (Guest guest : guests) {
      guest.loop().runOnHost(false);
    }
    while (!deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  boolean hasWork() {
    for (Guest guest : guests) {
      if (guest.loop().hasWorkOnHost()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the deadline of the guests' first timer, on Netty's clock. */
  long getTimerDeadlineNanos() {
    long deadlineNanos = Long.MAX_VALUE;
    for (Guest guest : guests) {
      deadlineNanos = Math.min(deadlineNanos, guest.loop().getTimerDeadlineNanos());
    }
    return deadlineNanos;
  }

  /** Follows each iteration of the host's thread, which had waited for {@code idleNanos}. */
  void applyPolicy(long idleNanos) {
    if (children.isEmpty()) {
      return;
    }
    boolean shouldShare = policy.shouldShareThread(System.nanoTime(), idleNanos, this);
    if (shouldShare != isSharing) {
      LOG.debug("The child loops move to {}", shouldShare ? "this thread" : "their own threads");
      isSharing = shouldShare;
      if (isSharing) {
        children.forEach(child -> child.invite(host));
      }
    }
    releaseGuests();
  }

  /** Returns all guests to their own threads, and accepts no others. */
  void close() {
    isSharing = false;
    children.clear();
    releaseGuests();
  }

  /** A loop also needs its own thread to shut down. */
  private void releaseGuests() {
    for (int index = guests.size() - 1; index >= 0; index--) {
      if (!isSharing || guests.get(index).loop().isShuttingDown()) {
        Guest guest = guests.remove(index);
        guest.sockets().cancel();
        guest.loop().releaseFromHost();
      }
    }
  }

  @Override
  public long getHostCpuNanos() {
    return Threads.BEAN.getCurrentThreadCpuTime();
  }

  @Override
  public long getTotalCpuNanos() {
    long cpuNanos = getHostCpuNanos();
    for (PacedLoop child : children) {
      Thread thread = child.getOwnThread();
      cpuNanos += thread == null ? 0 : Threads.BEAN.getThreadCpuTime(thread.threadId());
    }
    return cpuNanos;
  }
}
