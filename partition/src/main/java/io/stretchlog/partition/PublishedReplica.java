package io.stretchlog.partition;

import io.stretchlog.storage.api.PartitionLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * What other loops can read of one local replica. Its owner writes it, and the public methods are
 * thread-safe.
 *
 * <p>A subscriber sets its bit and then loads the view. The owner stores the view and then clears
 * the bits. So a subscriber either sees a change or is notified of it.
 */
public final class PublishedReplica {
  private static final AtomicLongFieldUpdater<PublishedReplica> SUBSCRIBER_MASK =
      AtomicLongFieldUpdater.newUpdater(PublishedReplica.class, "subscriberMask");

  private final ReadLease lease;
  private volatile PartitionLog log;
  private volatile boolean requiresLease;
  private volatile @Nullable PartitionView view;
  private volatile long subscriberMask;

  PublishedReplica(ReadLease lease, PartitionLog log) {
    this.lease = lease;
    this.log = log;
  }

  /**
   * Replaces the published state, and returns the bits of the subscribers to notify.
   *
   * @param newView null if the replica is deleted
   */
  long publishState(@Nullable PartitionView newView, PartitionLog newLog, boolean needsLease) {
    if (requiresLease != needsLease) {
      requiresLease = needsLease;
    }
    if (log != newLog) {
      log = newLog;
    }
    if (newView != null && newView.equals(view)) {
      return 0;
    }
    view = newView;
    return subscriberMask == 0 ? 0 : SUBSCRIBER_MASK.getAndSet(this, 0);
  }

  /** Requests one notification, at the next change of the view. */
  public void subscribe(int subscriberIndex) {
    long bit = 1L << subscriberIndex;
    if ((subscriberMask & bit) == 0) {
      SUBSCRIBER_MASK.accumulateAndGet(this, bit, (mask, added) -> mask | added);
    }
  }

  /** Returns null once the replica is deleted. */
  public @Nullable PartitionView findView() {
    return view;
  }

  /** Returns whether reads need a lease, and the owner should renew it. */
  public boolean isLeaseRenewalDue() {
    return requiresLease && lease.isRenewalDue();
  }

  /** See {@link PartitionClient#readFromMemory}. */
  public @Nullable ReadResult readFromMemory(long offset, int maxBytes) {
    // A view that is loaded after this check is at least as new as the lease requires.
    boolean mayReadRecords = !requiresLease || lease.isHeld();
    PartitionView current = view;
    if (current == null || !current.isReadable()) {
      return null;
    }
    if (offset == current.endOffset()) {
      return current.createResult(List.of());
    }
    if (!mayReadRecords || offset > current.endOffset() || offset < current.logStartOffset()) {
      return null;
    }
    var tail =
        log.readPublishedTail(offset, current.endOffset(), ReplicaReader.limitBytes(maxBytes));
    return tail == null || tail.batches().isEmpty() ? null : current.createResult(tail.batches());
  }
}
