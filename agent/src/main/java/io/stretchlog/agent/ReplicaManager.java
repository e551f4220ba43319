package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Opens and deletes a broker's replicas so that they match the metadata image. It works in slices,
 * so that thousands of changes do not stall a loop. It runs on the core loop, and starts a slice
 * when the owners of the groups have applied the previous one.
 *
 * <p>A replica is deleted only when the image proves that its topic is gone or that it has left its
 * group. Data of a previous disk id stays, and shortens the catch-up of the replica that succeeds
 * it.
 */
final class ReplicaManager implements LocalReplicas {
  private static final int GROUPS_PER_SLICE = 64;
  private static final String PURGED_GROUPS_FILE = "purged-groups";

  private record OpenReplica(
      ReplicaId self, ReplicaHost host, Partition partition, TopicConfig config) {}

  private final EventLoop loop;
  private final Transport transport;
  private final NodeGroups groups;
  private final OwnerLoops loops;
  private final MetadataSource metadata;
  private final BrokerAgent.Environment environment;
  private final NodeInfo localNode;
  private final SortedMap<Long, OpenReplica> openReplicas = new TreeMap<>();
  private final LinkedHashSet<Long> dirtyGroupIds = new LinkedHashSet<>();

  /** Groups that had state on disk at startup and have been neither opened nor deleted since. */
  private final Set<Long> unopenedGroupIds = new TreeSet<>();

  private final Set<Integer> peerNodeIds = new TreeSet<>();

  /** See {@link Partition#recoveryGeneration}. An entry is added once the deletion is durable. */
  private final Map<Long, Integer> purgedGenerations;

  private final SortedMap<Long, Integer> purgingGenerations = new TreeMap<>();
  private @Nullable ReplicaHost offsetsHost;
  private volatile boolean hasAppliedCurrentImage;
  private boolean isPurgeRunning;
  private boolean isSliceScheduled;
  private boolean isSliceRunning;
  private boolean isClosed;

  ReplicaManager(
      EventLoop loop,
      Transport transport,
      NodeGroups groups,
      MetadataSource metadata,
      BrokerAgent.Environment environment)
      throws IOException {
    this.loop = loop;
    this.transport = transport;
    this.groups = groups;
    loops = groups.getLoops();
    this.metadata = metadata;
    this.environment = environment;
    this.localNode = transport.getLocalNode();
    byte[] purged = environment.files().read(PURGED_GROUPS_FILE);
    purgedGenerations =
        new TreeMap<>(
            Wire.PurgedGroups.parseFrom(purged == null ? new byte[0] : purged)
                .getRecoveryGenerationsMap());
  }

  void setOffsetsHost(ReplicaHost host) {
    offsetsHost = host;
  }

  void start() {
    unopenedGroupIds.addAll(environment.storedGroupIds());
    metadata.addListener(this::handleImageChange);
    markAssignedGroups(metadata.getImage().getPartitions());
    scheduleSlice();
  }

  void close() {
    isClosed = true;
  }

  @Override
  public boolean isIdle() {
    return dirtyGroupIds.isEmpty() && !isSliceRunning;
  }

  /**
   * Returns whether the replicas have matched an image that is newer than this process.
   * Thread-safe.
   */
  boolean hasAppliedCurrentImage() {

    return hasAppliedCurrentImage;
  }

  /** Returns the brokers that share a group with this one. */
  Set<Integer> getPeerNodeIds() {
    return Collections.unmodifiableSet(peerNodeIds);
  }

  private void handleImageChange(MetadataImage previous, MetadataImage image, MetadataDelta delta) {
    delta
        .removedTopicIds()
        .forEach(id -> previous.getTopic(id).groupIds().forEach(this::markIfLocal));
    delta.topics().forEach(topic -> topic.groupIds().forEach(this::markIfLocal));
    markAssignedGroups(delta.partitions());
    if (!isCurrent(previous) && isCurrent(image)) {
      dirtyGroupIds.addAll(unopenedGroupIds);
    }
    scheduleSlice();
  }

  /** Returns whether the image is newer than everything that previous processes stored. */
  private boolean isCurrent(MetadataImage image) {
    Node node = image.findNode(localNode.nodeId());
    return node != null && node.incarnation() == localNode.incarnation();
  }

  private void markAssignedGroups(Collection<Partition> partitions) {
    for (Partition partition : partitions) {
      if (partition.hasMemberOn(localNode.nodeId())) {
        dirtyGroupIds.add(partition.groupId());
      } else {
        markIfLocal(partition.groupId());
      }
    }
  }

  private void markIfLocal(long groupId) {
    if (openReplicas.containsKey(groupId) || unopenedGroupIds.contains(groupId)) {
      dirtyGroupIds.add(groupId);
    }
  }

  private void scheduleSlice() {
    if (isIdle() && isCurrent(metadata.getImage())) {
      hasAppliedCurrentImage = true;
    }
    if (!isSliceScheduled && !isSliceRunning && !dirtyGroupIds.isEmpty()) {
      isSliceScheduled = true;
      // A timer rather than a task, so that the loop polls its sockets between slices.
      loop.scheduleNanos(1, this::runSlice);
    }
  }

  private void runSlice() {
    isSliceScheduled = false;
    if (isClosed) {
      return;
    }
    isSliceRunning = true;
    int sliceSize = GROUPS_PER_SLICE * loops.getPartitionLoopCount();
    for (int count = 0; count < sliceSize && !dirtyGroupIds.isEmpty(); count++) {
      reconcileGroup(dirtyGroupIds.removeFirst());
    }
    loops.runOnAll((_, onComplete) -> onComplete.run(), this::finishSlice);
  }

  private void finishSlice() {
    isSliceRunning = false;
    if (dirtyGroupIds.isEmpty() && !isClosed) {
      removeFormerPeers();
      commitPurges();
    }
    scheduleSlice();
  }

  private void reconcileGroup(long groupId) {
    MetadataImage image = metadata.getImage();
    Partition partition = image.findPartition(groupId);
    ReplicaId self =
        partition == null ? null : partition.findMember(localNode.nodeId(), localNode.diskId());
    int loopIndex = loops.getTable().getLoopIndex(groupId);
    LoopBridge owner = loops.getBridge(loopIndex);
    OpenReplica open = openReplicas.get(groupId);
    if (open != null && !open.self().equals(self)) {
      openReplicas.remove(groupId);
      ReplicaHost formerHost = open.host();
      owner.runOnOwner(() -> formerHost.deleteReplica(groupId));
      open = null;
    }
    if (partition == null || self == null) {
      boolean isGone =
          partition == null
              ? groupId < image.getNextGroupId()
              : !partition.hasMemberOn(localNode.nodeId());
      if (isGone && isCurrent(image) && unopenedGroupIds.remove(groupId)) {
        deleteStoredState(groupId);
      }
      return;
    }
    Topic topic = image.getTopic(partition.topicId());
    if (topic.isInternal() && !owner.isDirect()) {
      throw new IllegalStateException(
          "group %d of %s belongs to replica loop %d, because an earlier image named other groups; restart this broker"
              .formatted(groupId, topic.name(), loopIndex));
    }
    ReplicaHost host =
        topic.isInternal() ? offsetsHost : environment.partitionHosts().get(loopIndex);
    if (host == null || purgeIfDiverged(partition, self)) {
      return;
    }
    partition.getMembers().forEach(member -> addPeer(member.nodeId()));
    openReplicas.put(groupId, new OpenReplica(self, host, partition, topic.config()));
    if (open == null) {
      unopenedGroupIds.remove(groupId);
      List<ReplicaId> initialVoters =
          partition.initialVoters().contains(self) ? partition.initialVoters() : List.of();
      owner.runOnOwner(() ->
          host.openReplica(
              groupId, self, initialVoters, partition.preferredLeaderNodeId(), topic.config()));
      return;
    }
    if (open.partition().preferredLeaderNodeId() != partition.preferredLeaderNodeId()) {
      owner.runOnOwner(() ->
          groups
              .getGroups(loopIndex)
              .setPreferredLeader(groupId, partition.preferredLeaderNodeId()));
    }
    if (!open.config().equals(topic.config())) {
      owner.runOnOwner(() -> host.updateConfig(groupId, topic.config()));
    }
  }

  private void deleteStoredState(long groupId) {
    int loopIndex = loops.getTable().getLoopIndex(groupId);
    ReplicaHost host = environment.partitionHosts().get(loopIndex);
    loops.getBridge(loopIndex).runOnOwner(() -> host.deleteReplica(groupId));
  }

  /**
   * A copy from before a single-copy recovery may hold committed entries that the survivor lacks.
   * Deletes it, and returns true until that deletion is durable.
   */
  private boolean purgeIfDiverged(Partition partition, ReplicaId self) {
    long groupId = partition.groupId();
    int generation = partition.recoveryGeneration();
    if (self.generation() < generation
        || purgedGenerations.getOrDefault(groupId, 0) >= generation) {
      return false;
    }
    deleteStoredState(groupId);
    purgingGenerations.put(groupId, generation);
    return true;
  }

  private void commitPurges() {
    if (isPurgeRunning || purgingGenerations.isEmpty()) {
      return;
    }
    isPurgeRunning = true;
    Map<Long, Integer> batch = new TreeMap<>(purgingGenerations);
    purgingGenerations.clear();
    byte[] content =
        Wire.PurgedGroups.newBuilder()
            .putAllRecoveryGenerations(purgedGenerations)
            .putAllRecoveryGenerations(batch)
            .build()
            .toByteArray();
    environment
        .checkpoint()
        .accept(() ->
            environment
                .files()
                .write(
                    PURGED_GROUPS_FILE,
                    content,
                    () -> {
                      isPurgeRunning = false;
                      purgedGenerations.putAll(batch);
                      dirtyGroupIds.addAll(batch.keySet());
                      scheduleSlice();
                    }));
  }

  private void addPeer(int nodeId) {
    if (nodeId != localNode.nodeId() && peerNodeIds.add(nodeId)) {
      transport.setInterest(Service.BROKER_AGENT, nodeId, PeerInterest.FAST);
    }
  }

  private void removeFormerPeers() {
    Set<Integer> formerPeers = new TreeSet<>(peerNodeIds);
    // Most changes remove no peer, which the first few replicas show.
    for (var replicas = openReplicas.values().iterator();
        replicas.hasNext() && !formerPeers.isEmpty(); ) {
      replicas
          .next()
          .partition()
          .getMembers()
          .forEach(member -> formerPeers.remove(member.nodeId()));
    }
    for (int nodeId : formerPeers) {
      peerNodeIds.remove(nodeId);
      transport.setInterest(Service.BROKER_AGENT, nodeId, PeerInterest.NONE);
    }
  }
}
