package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Tells the coordinators when a broker of this region has gone silent, which only its own region
 * can tell from an exit. Each shard is told by its gateway. See {@link StalledMemberFinder}.
 */
final class SilentBrokerReporter {
  /** Completes 3 s of silence, of which the verdict UNRESPONSIVE has taken at least 650 ms. */
  private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2_350);

  /** A broker that has the verdict UNRESPONSIVE. */
  private static final class Silence {
    /** Null while a new session shows that the verdict is of an earlier silence. */
    @Nullable Long startNanos;

    boolean hasLostSession;
    boolean isReported;

    Silence(long nowNanos) {
      startNanos = nowNanos;
    }
  }

  private final EventLoop loop;
  private final Transport transport;
  private final HealthView health;
  private final MetadataSource metadata;
  private final GroupGateway gateway;
  private final ShardRouter router;
  private final Map<Integer, Silence> silencesByNodeId = new HashMap<>();

  SilentBrokerReporter(
      EventLoop loop,
      Transport transport,
      HealthView health,
      MetadataSource metadata,
      GroupGateway gateway,
      ShardRouter router) {
    this.loop = loop;
    this.transport = transport;
    this.health = health;
    this.metadata = metadata;
    this.gateway = gateway;
    this.router = router;
  }

  /** Call it after the routing view has seen a change of health. */
  void reportSilentBrokers() {
    for (var broker : metadata.getImage().getBrokers(transport.getLocalNode().region())) {
      NodeStatus status = health.getStatus(broker.nodeId());
      if (status.reason() == NodeStatus.Reason.UNRESPONSIVE) {
        updateSilence(broker.nodeId(), status.isReachable());
      } else {
        silencesByNodeId.remove(broker.nodeId());
      }
    }
  }

  /** The end of the session does not suffice, because a fast one ends after 500 ms. */
  private void updateSilence(int nodeId, boolean isReachable) {
    long nowNanos = loop.nanoTime();
    Silence silence = silencesByNodeId.computeIfAbsent(nodeId, _ -> new Silence(nowNanos));
    if (isReachable) {
      if (silence.hasLostSession) {
        silence.startNanos = null;
        silence.isReported = false;
      }
      return;
    }
    boolean isNewLoss = !silence.hasLostSession || silence.startNanos == null;
    silence.hasLostSession = true;
    silence.startNanos = Objects.requireNonNullElse(silence.startNanos, nowNanos);
    long remainingNanos = silence.startNanos + DELAY_NANOS - nowNanos;
    if (remainingNanos > 0) {
      if (isNewLoss) {
        loop.scheduleNanos(remainingNanos, this::reportSilentBrokers);
      }
    } else if (!silence.isReported && transport.getFeatureLevel() >= FeatureLevel.LEVEL_1) {
      silence.isReported = true;
      reportBroker(nodeId, () -> silence.isReported && silencesByNodeId.containsValue(silence));
    }
  }

  private void reportBroker(int silentNodeId, BooleanSupplier isStillSilent) {
    NodeInfo self = transport.getLocalNode();
    for (long shard : gateway.listShards()) {
      Node shardGateway = gateway.findGateway(self.region(), shard);
      if (shardGateway != null && shardGateway.id() == self.nodeId()) {
        router.send(
            ShardRequest.newBuilder().setRaftGroupId(shard).setSilentNodeId(silentNodeId).build(),
            isStillSilent,
            _ -> {});
      }
    }
  }
}
