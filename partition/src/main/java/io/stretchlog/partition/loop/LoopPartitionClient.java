package io.stretchlog.partition.loop;

import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.AppendListener;
import io.stretchlog.partition.AppendListeners;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionQuery;
import io.stretchlog.partition.PartitionView;
import io.stretchlog.partition.ProducerBatch;
import io.stretchlog.partition.PublishedReplica;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.transport.AgreedTime;
import io.stretchlog.transport.EventLoop;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions for a loop that need not own them. It reads their published state itself, and
 * sends every other call to the owner. See docs/threading.md.
 */
public final class LoopPartitionClient implements PartitionClient {
  private record Route(OwnerChannel channel, int subscriberIndex) {}

  /** Retains the replica, so that a notification and its reads search no concurrent map. */
  private static final class Subscription {
    final AppendListeners listeners = new AppendListeners();
    PublishedReplica replica;

    Subscription(PublishedReplica replica) {
      this.replica = replica;
    }
  }

  private final EventLoop loop;
  private final List<Route> routes;
  private final LongToIntFunction ownerIndexFinder;
  private final AgreedTime time;
  private final Long2ObjectHashMap<Subscription> subscriptionsByGroupId =
      new Long2ObjectHashMap<>();

  /**
   * May be called on any thread.
   *
   * @param ownerIndexFinder maps a group id to an index of {@code owners}
   * @param time thread-safe
   * @param lastAbsenceNanos thread-safe; see {@code HealthView.getLastAbsenceNanos}
   */
  public LoopPartitionClient(
      EventLoop loop,
      List<PartitionOwner> owners,
      LongToIntFunction ownerIndexFinder,
      AgreedTime time,
      LongSupplier lastAbsenceNanos) {
    this.loop = loop;
    this.ownerIndexFinder = ownerIndexFinder;
    this.time = time;
    routes =
        owners.stream()
            .map(owner -> createRoute(new OwnerChannel(loop, owner, lastAbsenceNanos)))
            .toList();
  }

  private Route createRoute(OwnerChannel channel) {
    AppendListener subscriber = groupId -> channel.runOnCaller(() -> notifyListeners(groupId));
    return new Route(channel, channel.getOwner().replicas().addSubscriber(subscriber));
  }

  private Route getRoute(long groupId) {
    loop.assertInEventLoop();
    return routes.get(ownerIndexFinder.applyAsInt(groupId));
  }

  private OwnerChannel getChannel(long groupId) {
    return getRoute(groupId).channel();
  }

  private @Nullable PublishedReplica findReplica(long groupId) {
    loop.assertInEventLoop();
    Subscription subscription = subscriptionsByGroupId.get(groupId);
    return subscription != null && subscription.replica.findView() != null
        ? subscription.replica
        : getChannel(groupId).getOwner().replicas().findReplica(groupId);
  }

  @Override
  public @Nullable PartitionView findView(long groupId) {
    PublishedReplica replica = findReplica(groupId);
    return replica == null ? null : replica.findView();
  }

  @Override
  public @Nullable ReadResult readFromMemory(long groupId, long offset, int maxBytes) {
    PublishedReplica replica = findReplica(groupId);
    ReadResult result = replica == null ? null : replica.readFromMemory(offset, maxBytes);
    if (replica != null
        && result != null
        && result.sizeBytes() > 0
        && replica.isLeaseRenewalDue()) {
      OwnerChannel channel = getChannel(groupId);
      channel.runOnOwner(() -> channel.getOwner().leaseRenewer().accept(groupId));
    }
    return result;
  }

  @Override
  public boolean addAppendListener(long groupId, AppendListener listener) {
    PublishedReplica replica = subscribeToReplica(groupId);
    if (replica != null) {
      subscriptionsByGroupId
          .computeIfAbsent(groupId, (long _) -> new Subscription(replica))
          .listeners
          .addListener(listener);
    }
    return replica != null;
  }

  @Override
  public void removeAppendListener(long groupId, AppendListener listener) {
    loop.assertInEventLoop();
    Subscription subscription = subscriptionsByGroupId.get(groupId);
    if (subscription != null) {
      subscription.listeners.removeListener(listener);
      if (subscription.listeners.isEmpty()) {
        subscriptionsByGroupId.remove(groupId);
      }
    }
  }

  /** Returns null without a replica. One that is deleted meanwhile would never notify. */
  private @Nullable PublishedReplica subscribeToReplica(long groupId) {
    for (var replica = findReplica(groupId); replica != null; replica = findReplica(groupId)) {
      replica.subscribe(getRoute(groupId).subscriberIndex());
      if (replica.findView() != null) {
        return replica;
      }
    }
    return null;
  }

  private void notifyListeners(long groupId) {
    Subscription subscription = subscriptionsByGroupId.get(groupId);
    if (subscription != null) {
      PublishedReplica replica = subscribeToReplica(groupId);
      if (replica == null) {
        subscriptionsByGroupId.remove(groupId);
      } else if (replica != subscription.replica) {
        subscription.replica = replica;
      }
      subscription.listeners.notifyListeners(groupId);
    }
  }

  @Override
  public long getTimeMillis() {
    return time.getTimeMillis();
  }

  @Override
  public boolean isAgreedTime(long timeMillis) {
    return time.isAgreedTime(timeMillis);
  }

  @Override
  public void append(long groupId, byte[] batch, AppendCallback callback) {
    getChannel(groupId).sendAppend(null, groupId, batch, callback);
  }

  @Override
  public void appendInOrder(Object sender, long groupId, byte[] batch, AppendCallback callback) {
    getChannel(groupId).sendAppend(sender, groupId, batch, callback);
  }

  @Override
  public void findDuplicate(
      long groupId, byte[] batch, boolean cancelsBatch, AppendCallback callback) {
    getChannel(groupId)
        .runLookup(
            (owner, relay) -> owner.findDuplicate(groupId, batch, cancelsBatch, relay), callback);
  }

  @Override
  public <T> void queryPartition(long groupId, PartitionQuery<T> query, Consumer<T> callback) {
    getChannel(groupId).runQuery(query, callback);
  }

  @Override
  public void findAppendTime(long groupId, long baseOffset, LongConsumer callback) {
    this.<Long>queryPartition(
        groupId,
        (owner, responder) -> owner.findAppendTime(groupId, baseOffset, responder::accept),
        callback::accept);
  }

  @Override
  public void verifyBatch(
      long groupId, long baseOffset, byte[] batch, Consumer<PartitionError> callback) {
    queryPartition(
        groupId,
        (owner, responder) -> owner.verifyBatch(groupId, baseOffset, batch, responder),
        callback);
  }

  @Override
  public void findLastBatch(long groupId, long producerId, Consumer<ProducerBatch> callback) {
    queryPartition(
        groupId,
        (owner, responder) -> owner.findLastBatch(groupId, producerId, responder),
        callback);
  }

  @Override
  public void recordDisplacement(
      long groupId, byte[] stored, byte[] sent, Consumer<Boolean> callback) {
    queryPartition(
        groupId,
        (owner, responder) -> owner.recordDisplacement(groupId, stored, sent, responder),
        callback);
  }

  @Override
  public void removeDisplacement(long groupId, byte[] batch, Consumer<Boolean> callback) {
    queryPartition(
        groupId,
        (owner, responder) -> owner.removeDisplacement(groupId, batch, responder),
        callback);
  }

  @Override
  public void read(
      long groupId, long offset, int maxBytes, int maxWaitMillis, Consumer<ReadResult> callback) {
    queryPartition(
        groupId,
        (owner, responder) -> owner.read(groupId, offset, maxBytes, maxWaitMillis, responder),
        callback);
  }

  @Override
  public void listOffset(long groupId, long timestamp, Consumer<OffsetResult> callback) {
    queryPartition(
        groupId, (owner, responder) -> owner.listOffset(groupId, timestamp, responder), callback);
  }

  @Override
  public void deleteRecords(long groupId, long offset, Consumer<OffsetResult> callback) {
    queryPartition(
        groupId, (owner, responder) -> owner.deleteRecords(groupId, offset, responder), callback);
  }
}
