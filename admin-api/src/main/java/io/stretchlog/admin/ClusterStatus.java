package io.stretchlog.admin;

import io.stretchlog.metadata.Node;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/status}. It is built from the brokers' periodic reports, so it may
 * be a few seconds old; the gate never uses it.
 *
 * @param isStale whether the answering controller could not reach a leader and reports its own view
 * @param leaderControllerId -1 if no leader is known
 * @param isReady whether the cluster is initialized, has a broker up in every region, and every
 *     partition has a leader
 * @param underReplicatedCount partitions with fewer than three in-sync replicas; a gap is not in
 *     sync
 * @param reducedQuorumCount partitions whose writes another region's loss could stop, because a
 *     replica is down, behind, being rebuilt, on a full disk or under a permit; a gap alone does
 *     not count
 * @param startingCount the under-replicated partitions that were created in the last 10 s
 * @param misplacedCount groups whose real Raft voters are not one per region
 * @param driftCount groups whose real Raft configuration differs from the metadata
 * @param partitionsAtRisk the first under-replicated partitions, leaderless ones first
 * @param permits the permits that are not final
 * @param upgrade null if the status comes from a controller of release 0.1.0
 */
public record ClusterStatus(
    String clusterId,
    int controllerId,
    int leaderControllerId,
    boolean isStale,
    boolean isReady,
    long metadataVersion,
    int topicCount,
    int partitionCount,
    int leaderlessCount,
    int underReplicatedCount,
    int reducedQuorumCount,
    int startingCount,
    int misplacedCount,
    int driftCount,
    int moveCount,
    List<RegionStatus> regions,
    List<LinkStatus> links,
    List<NodeStatus> brokers,
    List<NodeStatus> controllers,
    List<PartitionRisk> partitionsAtRisk,
    List<PermitInfo> permits,
    @Nullable UpgradeStatus upgrade) {

  /** Returns the impairment of each broker and controller that has one, ordered by node id. */
  public SortedMap<NodeStatus, Impairment> collectImpairments() {
    SortedMap<NodeStatus, Impairment> impairments =
        new TreeMap<>(Comparator.comparingInt(NodeStatus::id));
    for (NodeStatus node : Stream.concat(brokers.stream(), controllers.stream()).toList()) {
      if (node.impairment() != null) {
        impairments.put(node, node.impairment());
      }
    }
    return impairments;
  }

  /**
   * One region.
   *
   * @param canBeLost whether every partition and the controller group are in sync in both other
   *     regions, on nodes without an active permit, and those reach each other without relaying
   *     through this one; false in a stale status
   * @param dependentGroupCount the groups that would lose their in-sync majority with this region
   */
  public record RegionStatus(
      String name,
      int brokerCount,
      int upBrokerCount,
      int leaderCount,
      boolean canBeLost,
      int dependentGroupCount) {}

  /**
   * The peer sessions that the brokers of one region need with those of another.
   *
   * @param relayedPeerCount the connected peers that are reached through the third region
   * @param roundTripMillis the mean over the sessions that are up; 0 if there is none
   */
  public record LinkStatus(
      String fromRegion,
      String toRegion,
      int peerCount,
      int connectedPeerCount,
      int relayedPeerCount,
      double roundTripMillis) {}

  /**
   * One broker or controller.
   *
   * @param impairment null unless the node is slow, degraded or silent
   * @param outOfSyncReplicaCount its replicas that their leaders report as behind, absent or having
   *     a gap
   * @param gapReplicaCount its replicas that follow the live tail while backfill fills a gap
   * @param counters named counters and gauges, such as backfilled bytes and free disk space
   */
  public record NodeStatus(
      int id,
      String region,
      Node.State state,
      boolean isUp,
      boolean isDraining,
      @Nullable Impairment impairment,
      String peerAddress,
      String clientAddress,
      long diskId,
      long incarnation,
      long metadataVersion,
      int replicaCount,
      int leaderCount,
      int outOfSyncReplicaCount,
      int gapReplicaCount,
      Map<String, Long> counters) {
    /** Counts the replicas that have stopped because a peer contradicted their log; absent if 0. */
    public static final String STOPPED_REPLICA_COUNT = "stoppedReplicaCount";
  }

  /**
   * Why other nodes avoid a node: see docs/health.md.
   *
   * @param state {@code slow}, {@code degraded}, or {@code unreachable} for a silent node
   * @param reason an identifier such as {@code slow_disk}
   */
  public record Impairment(String state, String reason, String description) {}

  /**
   * An under-replicated partition. Without a leader, {@code leaderId} is -1 and all replicas are
   * listed, because none is known to be in sync.
   */
  public record PartitionRisk(String partition, int leaderId, List<Integer> outOfSyncBrokerIds) {}
}
