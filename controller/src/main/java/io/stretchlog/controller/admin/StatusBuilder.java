package io.stretchlog.controller.admin;

import io.stretchlog.admin.Blocker;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ClusterStatus.Impairment;
import io.stretchlog.admin.ClusterStatus.LinkStatus;
import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.admin.ClusterStatus.PartitionRisk;
import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.admin.LeaderInfo;
import io.stretchlog.admin.NodeLiveness;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.ReportedHealth;
import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the admin API's views from the committed image and the nodes' reports. */
public final class StatusBuilder {
  private static final int MAX_LISTED_PARTITIONS = 100;

  private final String clusterId;
  private final int controllerId;
  private final MetadataSource metadata;
  private final NodeReports reports;
  private final NewPartitions newPartitions;

  public StatusBuilder(
      String clusterId,
      int controllerId,
      MetadataSource metadata,
      NodeReports reports,
      NewPartitions newPartitions) {
    this.newPartitions = newPartitions;
    this.clusterId = clusterId;
    this.controllerId = controllerId;
    this.metadata = metadata;
    this.reports = reports;
  }

  /** Builds the status; {@code blockers} gives those of a permit. */
  public ClusterStatus buildStatus(
      int leaderControllerId, boolean isStale, LongFunction<List<Blocker>> blockers) {
    MetadataImage image = metadata.getImage();
    SortedMap<Integer, Wire.NodeReport> current = reports.getReports();
    Totals totals = new Totals(image, new ReportedHealth(image, current));
    // Users' partitions are listed before the internal ones.
    Topic offsets = image.findTopic(Topic.CONSUMER_OFFSETS);
    Predicate<Partition> isInternal =
        partition -> offsets != null && offsets.id().equals(partition.topicId());
    image.streamGroups().filter(isInternal.negate()).forEach(totals::addGroup);
    image.streamGroups().filter(isInternal).forEach(totals::addGroup);
    List<NodeStatus> brokers = describeNodes(image, Node.Role.BROKER, totals);
    List<LinkStatus> links = describeLinks(image, current);
    List<RegionStatus> regions =
        image.getRegions().stream()
            .map(region -> describeRegion(region, brokers, totals, isStale))
            .toList();
    boolean isReady =
        !isStale
            && image.findTopic(Topic.CONSUMER_OFFSETS) != null
            && totals.leaderlessCount == 0
            && regions.stream().allMatch(region -> region.upBrokerCount() > 0);
    return new ClusterStatus(
        clusterId,
        controllerId,
        leaderControllerId,
        isStale,
        isReady,
        image.getVersion(),
        image.getTopics().size(),
        image.getPartitions().size(),
        totals.leaderlessCount,
        totals.underReplicatedCount,
        totals.reducedQuorumCount,
        totals.startingCount,
        countGroups(current, Wire.NodeReport::getMisplacedGroupIdsList),
        countGroups(current, Wire.NodeReport::getDriftedGroupIdsList),
        image.getMovingGroups().size(),
        regions,
        links,
        brokers,
        describeNodes(image, Node.Role.CONTROLLER, totals),
        Stream.concat(totals.leaderless.stream(), totals.underReplicated.stream())
            .limit(MAX_LISTED_PARTITIONS)
            .toList(),
        listOpenPermits(image, blockers),
        UpgradeFinalizer.describeUpgrade(image, reports));
  }

  ClusterStatus buildLeaderStatus(LongFunction<List<Blocker>> blockers) {
    return buildStatus(controllerId, false, blockers);
  }

  LeaderInfo describeLeader() {
    return new LeaderInfo(controllerId);
  }

  TopicInfo describeTopic(Topic topic) {
    MetadataImage image = metadata.getImage();
    ReportedHealth health = new ReportedHealth(image, reports.getReports());
    List<TopicInfo.PartitionInfo> partitions =
        topic.groupIds().stream()
            .map(image::getPartition)
            .map(partition -> {
              List<ReplicaId> outOfSync = health.listOutOfSyncReplicas(partition);
              return new TopicInfo.PartitionInfo(
                  partition.partitionIndex(),
                  partition.groupId(),
                  health.getLeaderNodeId(partition.groupId()),
                  partition.preferredLeaderNodeId(),
                  listNodeIds(partition.replicas()),
                  listNodeIds(
                      partition.replicas().stream()
                          .filter(replica -> !outOfSync.contains(replica))
                          .toList()));
            })
            .toList();
    return new TopicInfo(
        topic.name(),
        topic.id(),
        topic.getPartitionCount(),
        topic.config().overrides(),
        partitions);
  }

  static TopicInfo summarizeTopic(Topic topic) {
    return new TopicInfo(
        topic.name(), topic.id(), topic.getPartitionCount(), topic.config().overrides(), List.of());
  }

  static List<PermitInfo> listOpenPermits(
      MetadataImage image, LongFunction<List<Blocker>> blockers) {
    return image.getOpenPermits().stream().map(permit -> describePermit(permit, blockers)).toList();
  }

  static PermitInfo describePermit(Permit permit, LongFunction<List<Blocker>> blockers) {
    return new PermitInfo(
        permit.permitId(),
        permit.nodeId(),
        permit.region(),
        permit.incarnation(),
        permit.state(),
        permit.wipesDisk(),
        permit.isRestart(),
        permit.rollingRestartId(),
        permit.reason(),
        permit.requestTimeMillis(),
        permit.isExempt(),
        permit.isExpired(),
        permit.state().isFinal() ? List.of() : blockers.apply(permit.permitId()));
  }

  NodeLiveness describeLiveness(Node node) {
    return new NodeLiveness(node.nodeId(), reports.isUp(node.nodeId()));
  }

  private List<NodeStatus> describeNodes(MetadataImage image, Node.Role role, Totals totals) {
    return image.getNodes().stream()
        .filter(node -> node.role() == role)
        .map(node -> {
          Wire.NodeReport report =
              Objects.requireNonNullElse(
                  reports.findReport(node.nodeId()), Wire.NodeReport.getDefaultInstance());
          return new NodeStatus(
              node.nodeId(),
              node.region(),
              node.state(),
              report.getIsServing(),
              report.getIsDraining(),
              describeImpairment(node),
              node.peerAddress().host() + ":" + node.peerAddress().port(),
              node.isBroker() ? node.clientHost() + ":" + node.clientPort() : "",
              node.diskId(),
              node.incarnation(),
              report.getMetadataVersion(),
              totals.replicaCounts.getOrDefault(node.nodeId(), 0),
              report.getLedGroupIdsCount(),
              totals.outOfSyncCounts.getOrDefault(node.nodeId(), 0),
              (int) report.getCountersOrDefault(BrokerAgent.GAP_REPLICA_COUNT, 0),
              collectCounters(report));
        })
        .toList();
  }

  private static Map<String, Long> collectCounters(Wire.NodeReport report) {
    if (report.getStoppedGroupIdsCount() == 0) {
      return report.getCountersMap();
    }
    Map<String, Long> counters = new TreeMap<>(report.getCountersMap());
    counters.put(NodeStatus.STOPPED_REPLICA_COUNT, (long) report.getStoppedGroupIdsCount());
    return counters;
  }

  private @Nullable Impairment describeImpairment(Node node) {
    var status = reports.getStatus(node.nodeId());
    // A node that went silent keeps that status, and nobody expects a removed one to return.
    boolean isRemoved = node.state() == Node.State.DECOMMISSIONED && !status.isReachable();
    return status.isImpaired() && status.reason() != Reason.NO_SESSION && !isRemoved
        ? new Impairment(
            status.state().name().toLowerCase(Locale.ROOT),
            status.reason().name().toLowerCase(Locale.ROOT),
            status.reason().getDescription())
        : null;
  }

  private RegionStatus describeRegion(
      String region, List<NodeStatus> allBrokers, Totals totals, boolean isStale) {
    List<NodeStatus> brokers =
        allBrokers.stream()
            .filter(broker ->
                broker.region().equals(region) && broker.state() != Node.State.DECOMMISSIONED)
            .toList();
    // The reports do not say which groups use a relayed session, so all of them count.
    int dependentCount =
        reports.isRelay(region)
            ? (int) totals.image.streamGroups().count()
            : totals.dependentCounts.getOrDefault(region, 0);
    return new RegionStatus(
        region,
        brokers.size(),
        (int) brokers.stream().filter(NodeStatus::isUp).count(),
        brokers.stream().mapToInt(NodeStatus::leaderCount).sum(),
        !isStale && dependentCount == 0,
        dependentCount);
  }

  private static List<LinkStatus> describeLinks(
      MetadataImage image, SortedMap<Integer, Wire.NodeReport> current) {
    List<LinkStatus> statuses = new ArrayList<>();
    for (String from : image.getRegions()) {
      List<Wire.Link> allLinks =
          image.getBrokers(from).stream()
              .flatMap(broker ->
                  current
                      .getOrDefault(broker.nodeId(), Wire.NodeReport.getDefaultInstance())
                      .getLinksList()
                      .stream())
              .toList();
      for (String to : image.getRegions()) {
        if (!to.equals(from)) {
          List<Wire.Link> links =
              allLinks.stream().filter(link -> link.getRegion().equals(to)).toList();
          int connectedCount = links.stream().mapToInt(Wire.Link::getConnectedPeerCount).sum();
          double totalMillis =
              links.stream().mapToLong(Wire.Link::getTotalRoundTripNanos).sum() / 1e6;
          statuses.add(
              new LinkStatus(
                  from,
                  to,
                  links.stream().mapToInt(Wire.Link::getPeerCount).sum(),
                  connectedCount,
                  links.stream().mapToInt(Wire.Link::getRelayedPeerCount).sum(),
                  totalMillis / Math.max(1, connectedCount)));
        }
      }
    }
    return statuses;
  }

  private static int countGroups(
      SortedMap<Integer, Wire.NodeReport> current, Function<Wire.NodeReport, List<Long>> groupIds) {
    return (int)
        current.values().stream()
            .flatMap(report -> groupIds.apply(report).stream())
            .distinct()
            .count();
  }

  private static List<Integer> listNodeIds(List<ReplicaId> replicas) {
    return replicas.stream().map(ReplicaId::nodeId).toList();
  }

  private final class Totals {
    final MetadataImage image;
    final ReportedHealth health;

    /** As in the gate, a node with an active permit or a full disk is no part of a quorum. */
    final Set<Integer> excludedNodeIds = new HashSet<>();

    final Set<Integer> nodeIdsWithoutObjects = new HashSet<>();
    final Map<Integer, Integer> replicaCounts = new HashMap<>();
    final Map<Integer, Integer> outOfSyncCounts = new HashMap<>();
    final Map<String, Integer> dependentCounts = new HashMap<>();
    final List<PartitionRisk> leaderless = new ArrayList<>();
    final List<PartitionRisk> underReplicated = new ArrayList<>();
    int leaderlessCount;
    int underReplicatedCount;
    int reducedQuorumCount;
    int startingCount;

    Totals(MetadataImage image, ReportedHealth health) {
      this.image = image;
      this.health = health;
      image.getOpenPermits().stream()
          .filter(permit -> permit.state().isActive())
          .forEach(permit -> excludedNodeIds.add(permit.nodeId()));
      image.getNodes().stream()
          .map(Node::nodeId)
          .filter(reports::isDiskFull)
          .forEach(excludedNodeIds::add);
      image.getNodes().stream()
          .map(Node::nodeId)
          .filter(nodeId ->
              reports.getObjectAvailability(nodeId) != Wire.ObjectAvailability.OBJECTS_READABLE)
          .forEach(nodeIdsWithoutObjects::add);
    }

    void addGroup(Partition partition) {
      List<ReplicaId> outOfSync = health.listOutOfSyncReplicas(partition);
      List<ReplicaId> replicas = partition.replicas();
      for (int index = 0; index < replicas.size(); index++) {
        ReplicaId replica = replicas.get(index);
        ReplicaId second = replicas.get((index + 1) % replicas.size());
        ReplicaId third = replicas.get((index + 2) % replicas.size());
        replicaCounts.merge(replica.nodeId(), 1, Integer::sum);
        if (outOfSync.contains(second)
            || outOfSync.contains(third)
            || isExcluded(partition, second)
            || isExcluded(partition, third)
            || mayLackObjects(partition, second)
            || mayLackObjects(partition, third)
            || !health.hasSession(second.nodeId(), third.nodeId())) {
          dependentCounts.merge(replica.region(), 1, Integer::sum);
        }
      }
      outOfSync.forEach(replica -> outOfSyncCounts.merge(replica.nodeId(), 1, Integer::sum));
      if (partition.groupId() == Partition.CONTROLLER_GROUP_ID) {
        return;
      }
      if (!health.hasAllVoters(partition)
          || replicas.stream().anyMatch(replica -> isExcluded(partition, replica))) {
        reducedQuorumCount++;
      }
      if (outOfSync.isEmpty()) {
        return;
      }
      underReplicatedCount++;
      startingCount += newPartitions.containsGroup(partition.groupId()) ? 1 : 0;
      int leaderNodeId = health.getLeaderNodeId(partition.groupId());
      leaderlessCount += leaderNodeId == Groups.NO_NODE ? 1 : 0;
      List<PartitionRisk> risks = leaderNodeId == Groups.NO_NODE ? leaderless : underReplicated;
      if (risks.size() < MAX_LISTED_PARTITIONS) {
        risks.add(
            new PartitionRisk(image.formatName(partition), leaderNodeId, listNodeIds(outOfSync)));
      }
    }

    private boolean mayLackObjects(Partition partition, ReplicaId replica) {
      return nodeIdsWithoutObjects.contains(replica.nodeId()) && image.usesObjectStorage(partition);
    }

    private boolean isExcluded(Partition partition, ReplicaId replica) {
      return !excludedNodeIds.isEmpty()
          && ReportedHealth.isAnyPossibleVoter(
              partition, replica, voter -> excludedNodeIds.contains(voter.nodeId()));
    }
  }
}
