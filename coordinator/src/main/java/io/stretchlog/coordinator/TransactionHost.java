package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.coordinator.transaction.TransactionTable;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Topic;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Runs the parts of the transaction coordinator that are not deterministic, for all local shards.
 */
final class TransactionHost implements OffsetsStateMachine.Listener {
  private record LedShard(Leadership leadership, TransactionSweeper sweeper) {}

  private final EventLoop loop;
  private final ClusterClock clock;
  private final TransactionClient client;
  private final MarkerSender markers;
  private final ProducerInitializer initializer;
  private final String localRegion;
  private final Map<Long, LedShard> shardsByGroupId = new LinkedHashMap<>();
  private Timer sweepTimer;

  TransactionHost(
      EventLoop loop,
      ClusterClock clock,
      TransactionClient client,
      MarkerSender markers,
      ProducerInitializer initializer,
      String localRegion) {
    this.loop = loop;
    this.clock = clock;
    this.client = client;
    this.markers = markers;
    this.initializer = initializer;
    this.localRegion = localRegion;
    sweepTimer = loop.scheduleAligned(TransactionSweeper.INTERVAL_MILLIS, this::sweepShards);
  }

  @Override
  public void onLeadershipGained(Leadership leadership) {
    var sweeper =
        new TransactionSweeper(
            clock,
            client,
            markers,
            leadership.state().getTransactions(),
            () -> shardsByGroupId.containsKey(leadership.raftGroupId()));
    shardsByGroupId.put(leadership.raftGroupId(), new LedShard(leadership, sweeper));
  }

  @Override
  public void onLeadershipLost(long raftGroupId) {
    shardsByGroupId.remove(raftGroupId);
  }

  @Override
  public void onDecision(TransactionTable table, String id, Decision decision, String region) {
    if (region.equals(localRegion)) {
      markers.sendRecentDecision(table, id, decision);
    }
  }

  TransactionClient getClient() {
    return client;
  }

  /** This node must lead the call's shard. */
  void initProducer(ShardCall call) {
    LedShard shard =
        Objects.requireNonNull(shardsByGroupId.get(call.getRequest().getRaftGroupId()));
    initializer.initProducer(shard.leadership(), shard.sweeper(), call);
  }

  /** Always has the offsets topic. Omits followers, whose state is stale while they are cut off. */
  Map<String, Long> measureAgesMillis(MetadataImage image) {
    Map<String, Long> agesByTopic = new TreeMap<>(Map.of(Topic.CONSUMER_OFFSETS, 0L));
    for (LedShard shard : shardsByGroupId.values()) {
      TransactionQueries.mergeAges(
          shard.leadership().state().getTransactions(), image, clock.getTimeMillis(), agesByTopic);
    }
    return agesByTopic;
  }

  void close() {
    sweepTimer.cancel();
    markers.close();
  }

  private void sweepShards() {
    sweepTimer = loop.scheduleAligned(TransactionSweeper.INTERVAL_MILLIS, this::sweepShards);
    List.copyOf(shardsByGroupId.values()).forEach(shard -> shard.sweeper().sweepTransactions());
  }
}
