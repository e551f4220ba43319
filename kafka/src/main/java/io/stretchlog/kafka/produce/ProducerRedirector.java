package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.loop.LoopCounter;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.metadata.Partition;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long this broker forwards batches for partitions that have another gateway.
 *
 * <p>kafka-go refreshes its metadata only on a timer, and franz-go at most once per interval, so an
 * early refusal stalls them for seconds. After {@code kafka.forwarding_grace_ms} the former has
 * moved by itself, and the latter can refresh at once. See journal/draining-clients.md.
 */
final class ProducerRedirector {
  /** Lets the producers that are redirected at the end of the grace period reconnect. */
  private static final long REDIRECT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final ClusterView view;
  private final long graceNanos;
  private final Map<Long, Long> graceEndNanosByGroupId = new HashMap<>();

  /** Set while this broker redirects all clients of its region. */
  private volatile @Nullable Long brokerGraceEndNanos;

  private final LoopCounter dependentConnectionCount = new LoopCounter();

  ProducerRedirector(EventLoop loop, ClusterView view, int graceMillis) {
    this.loop = loop;
    this.view = view;
    this.graceNanos = TimeUnit.MILLISECONDS.toNanos(graceMillis);
    view.addListener(this::updateGracePeriods);
  }

  private void updateGracePeriods() {
    graceEndNanosByGroupId.keySet().removeIf(groupId -> !hasOtherGateway(groupId));
    if (!view.shouldRedirect(view.getSelf().rack())) {
      brokerGraceEndNanos = null;
    } else if (brokerGraceEndNanos == null) {
      // An unhealthy broker would serve its clients worse than a refusal does.
      brokerGraceEndNanos = loop.nanoTime() + (view.isDraining() ? graceNanos : 0);
    }
  }

  private boolean hasOtherGateway(long groupId) {
    Partition partition = view.getImage().findPartition(groupId);
    Node self = view.getSelf();
    return partition != null
        && !self.equals(view.findGateway(self.rack(), groupId, partition.getReplicaNodeIds()));
  }

  /** Counts {@code connection} if an early stop of this broker would stall it or lose its data. */
  void registerProducer(Connection connection, boolean expectsResponse) {
    if (!expectsResponse || !ClientSoftware.of(connection).refreshesMetadataOnError()) {
      connection.getAttachment(DependentConnection.class, DependentConnection::new);
    }
  }

  /** Returns whether a producer must now be told that a group has another gateway. */
  boolean isRedirectDue(KafkaRequest request, long groupId, byte[] batch) {
    Connection connection = request.getConnection();
    // Its sequences keep the order when a forwarded batch follows a refused one.
    if (ClientSoftware.isJavaClient(connection)
        && BatchHeader.isIdempotent(batch)
        && !view.shouldRedirect(request)) {
      return connection
          .getAttachment(RedirectionHistory.class, RedirectionHistory::new)
          .tryRedirect(groupId, loop.nanoTime());
    }
    if (ClientSoftware.of(connection).refreshesMetadataOnError()) {
      return true;
    }
    long nowNanos = loop.nanoTime();
    long endNanos =
        brokerGraceEndNanos != null
            ? brokerGraceEndNanos
            : graceEndNanosByGroupId.computeIfAbsent(groupId, _ -> nowNanos + graceNanos);
    return nowNanos - endNanos >= 0;
  }

  /** Returns whether a draining broker can stop without harm to its producers. Thread-safe. */
  boolean isDrained() {
    Long endNanos = brokerGraceEndNanos;
    return endNanos == null
        || dependentConnectionCount.get() == 0
        || loop.nanoTime() - endNanos >= REDIRECT_NANOS;
  }

  private final class DependentConnection implements Connection.Attachment {
    DependentConnection() {
      dependentConnectionCount.add(1);
    }

    @Override
    public void onClose() {
      dependentConnectionCount.add(-1);
    }
  }
}
