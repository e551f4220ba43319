package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.replication.partition.BatchHeader;
import io.stretchlog.transport.EventLoop;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The partitions on which one connection's batches have failed retriably, each with its {@link
 * RetryFence}. A batch for any other partition is appended at once.
 */
final class FailureFences implements Connection.Attachment {
  private final EventLoop loop;
  private final Connection connection;
  private final boolean isJavaClient;
  private final Long2ObjectHashMap<RetryFence> fencesByGroupId = new Long2ObjectHashMap<>();
  private long arrivalCount;
  private long lastRequestIndex = -1;
  private boolean isClosed;

  FailureFences(EventLoop loop, Connection connection) {
    this.loop = loop;
    this.connection = connection;
    this.isJavaClient = ClientSoftware.isJavaClient(connection);
  }

  /**
   * Returns the index of a new Produce request. Call it before submitting the request's batches.
   */
  long startRequest() {
    return ++lastRequestIndex;
  }

  long getLastRequestIndex() {
    return lastRequestIndex;
  }

  /**
   * Returns whether {@code batch} is from a Java producer without idempotence. It retries with
   * exact copies, and puts each failed batch at the front of its queue, which reverses those in
   * flight.
   */
  boolean isRetriedOutOfOrder(byte[] batch) {
    return isJavaClient && !BatchHeader.isIdempotent(batch);
  }

  /** Appends, acknowledges or refuses {@code batch}, now or within half a second. */
  void submitBatch(ReceivedBatch batch) {
    batch.arrivalIndex = arrivalCount++;
    batch.requestIndex = lastRequestIndex;
    RetryFence fence = isEmpty() ? null : fencesByGroupId.get(batch.groupId);
    if (fence == null) {
      batch.append();
    } else {
      fence.submitBatch(batch);
    }
  }

  /** Records that the append of {@code batch} has failed retriably. Call it before responding. */
  void recordFailure(ReceivedBatch batch) {
    if (isClosed) {
      return;
    }
    fencesByGroupId
        .computeIfAbsent(
            batch.groupId, (long groupId) -> new RetryFence(loop, connection, this, groupId))
        .recordFailure(batch);
  }

  boolean isEmpty() {
    return fencesByGroupId.isEmpty();
  }

  void removeFence(long groupId, RetryFence fence) {
    fencesByGroupId.remove(groupId, fence);
  }

  @Override
  public void onClose() {
    isClosed = true;
    fencesByGroupId.values().forEach(RetryFence::close);
  }
}
