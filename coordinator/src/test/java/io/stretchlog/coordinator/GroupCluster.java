package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.kafka.produce.ProducerIdHandler;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataListener;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node.Role;
import io.stretchlog.metadata.Node.State;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.TestCluster;
import io.stretchlog.replication.TestNode;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;

/**
 * Six simulated brokers with real transport, storage, replication and group services. Broker n is
 * in region n % 3. Brokers 0 to 2 hold the three offsets shards, and broker n prefers to lead shard
 * n; brokers 3 to 5 have no replica, and no session until they need one. The node id of broker n is
 * n + 1.
 */
final class GroupCluster {
  static final List<String> REGIONS = List.of("a", "b", "c");
  static final String TOPIC = "events";
  static final int PARTITION_COUNT = 6;
  static final int BROKER_COUNT = 6;
  private static final int SHARD_COUNT = 3;

  /** One broker process. */
  record Broker(
      SimulatedNode node,
      ReplicationHost groups,
      GroupService service,
      ApiRegistry apis,
      List<MetadataListener> listeners) {}

  final SimulatedScheduler scheduler;
  final SimulatedNetwork network;
  final Set<Integer> drainingIndexes = new HashSet<>();

  /** The draining brokers that are in the second half of their drain. */
  final Set<Integer> redirectingIndexes = new HashSet<>();

  /** The running brokers that are no gateways, as after their verdict UNRESPONSIVE. */
  final Set<Integer> silentIndexes = new HashSet<>();

  /** The groups whose members each commit once, as an automatic commit does. */
  final Set<String> committingGroupIds = new HashSet<>();

  /** Of every partition. */
  long logStartOffset;

  long logEndOffset = 1_000;
  long offsetLookupMillis = 30;
  int offsetLookupCount;
  boolean failsOffsetLookups;
  boolean havePartitionsQuorums = true;
  boolean haveGatewaysBeenSilent;
  boolean areGatewaysDraining;
  boolean advertisesDeadBrokers;
  long workerDelayMillis;
  boolean hasControllerLeader = true;
  boolean holdsLeases = true;
  IntFunction<Tuning> tuningByBrokerIndex;

  private final Broker[] brokers;
  private final TestCluster nodes;
  private final List<ReplicaId> replicas;
  private final Map<Integer, MetadataImage> frozenImages = new HashMap<>();
  private MetadataImage image = MetadataImage.EMPTY;

  GroupCluster(long seed) {
    this(seed, Tuning.DEFAULTS);
  }

  GroupCluster(long seed, Tuning tuning) {
    this(seed, tuning, FeatureLevel.MAX_SUPPORTED);
  }

  GroupCluster(long seed, Tuning tuning, int featureLevel) {
    this(seed, tuning, featureLevel, BROKER_COUNT);
  }

  /** Brokers from index 6 have no replica either. */
  GroupCluster(long seed, Tuning tuning, int featureLevel, int brokerCount) {
    brokers = new Broker[brokerCount];
    setFeatureLevel(featureLevel);
    tuningByBrokerIndex = _ -> tuning;
    nodes = new TestCluster(seed, brokerCount);
    scheduler = nodes.scheduler;
    network = nodes.network;
    replicas = nodes.defineGroup(0, 1, 2, 3);
    IntStream.range(0, brokerCount).forEach(this::registerBroker);
    putTopic(Topic.CONSUMER_OFFSETS, SHARD_COUNT);
    IntStream.range(0, SHARD_COUNT)
        .forEach(index -> nodes.defineGroup(getRaftGroupId(index), 1, 2, 3));
    putTopic(TOPIC, PARTITION_COUNT);
    nodes.startAll(this::startService);
    scheduler.runUntil(
        () ->
            IntStream.range(0, SHARD_COUNT)
                .allMatch(brokerIndex -> getStats(brokerIndex).coordinatedShardCount() == 1),
        10_000);
    scheduler.runForMillis(500);
  }

  /** Returns the id of a consumer group whose coordinator starts on broker {@code shardIndex}. */
  static String createGroupId(int shardIndex) {
    return createGroupId(shardIndex, "group-");
  }

  static String createGroupId(int shardIndex, String prefix) {
    return IntStream.range(0, 100)
        .mapToObj(suffix -> prefix + suffix)
        .filter(id -> Utils.abs(id.hashCode()) % SHARD_COUNT == shardIndex)
        .findFirst()
        .orElseThrow();
  }

  Broker getBroker(int brokerIndex) {
    return brokers[brokerIndex];
  }

  GroupService.Stats getStats(int brokerIndex) {
    return brokers[brokerIndex].service().getStats();
  }

  long getRaftGroupId(int shardIndex) {
    return image.findTopic(Topic.CONSUMER_OFFSETS).getGroupId(shardIndex);
  }

  Uuid getTopicId(String name) {
    return new TopicCatalog(image).getTopicId(name);
  }

  /** Starts one member on each of the brokers, and waits until they share all partitions. */
  List<TestMember> startMembers(
      TestMember.Protocol protocol, String groupId, int... brokerIndexes) {
    List<TestMember> members =
        IntStream.of(brokerIndexes)
            .mapToObj(brokerIndex -> TestMember.start(this, protocol, brokerIndex, groupId))
            .toList();
    awaitBalance(members, 15_000);
    return members;
  }

  /** Commits offset 0 of every partition, so that its position is known at an eviction. */
  void commitInitialOffsets(String groupId) {
    committingGroupIds.add(groupId);
    TestConnection connection = connect(0);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      connection.partitionIndex = index;
      connection.commit(groupId, 0);
    }
  }

  /** Fails unless the members share all partitions within {@code timeoutMillis}. */
  void awaitBalance(List<TestMember> members, long timeoutMillis) {
    scheduler.runUntil(() -> TestMember.isBalanced(members, PARTITION_COUNT), timeoutMillis);
  }

  TestConnection connect(int brokerIndex) {
    return new TestConnection(this, brokerIndex);
  }

  /** Hands a shard from the broker that leads it to another, and waits for the new coordinator. */
  void moveCoordinator(int shardIndex, int fromBrokerIndex, int toBrokerIndex) {
    long loadCount = getStats(toBrokerIndex).shardLoadCount();
    Broker source = brokers[fromBrokerIndex];
    source
        .node()
        .getLoop()
        .execute(() ->
            assertThat(
                    source
                        .groups()
                        .transferLeadership(getRaftGroupId(shardIndex), toBrokerIndex + 1))
                .isTrue());
    scheduler.runUntil(() -> getStats(toBrokerIndex).shardLoadCount() > loadCount, 5_000);
  }

  /** Creates a topic, or adds partitions to it. */
  void putTopic(String name, int partitionCount) {
    MetadataDelta.Builder delta = new MetadataDelta.Builder(image);
    Topic existing = image.findTopic(name);
    UUID topicId = existing == null ? new UUID(7, image.getVersion() + 1) : existing.id();
    List<Long> groupIds = new ArrayList<>(existing == null ? List.of() : existing.groupIds());
    for (int index = groupIds.size(); index < partitionCount; index++) {
      groupIds.add(delta.allocateGroupId());
      delta.putPartition(
          Partition.create(groupIds.getLast(), topicId, index, replicas, index % 3 + 1));
    }
    applyDelta(delta.putTopic(new Topic(topicId, name, groupIds, TopicConfig.DEFAULT)).build());
  }

  /** Starts the Raft group of a partition of {@link #TOPIC}, until its brokers restart. */
  MarkerRecorder openPartition(int partitionIndex) {
    long groupId = image.findTopic(TOPIC).getGroupId(partitionIndex);
    nodes.defineGroup(groupId, 1, 2, 3);
    MarkerRecorder recorder = new MarkerRecorder();
    for (int brokerIndex = 0; brokerIndex < replicas.size(); brokerIndex++) {
      Broker broker = brokers[brokerIndex];
      ReplicaId self = replicas.get(brokerIndex);
      broker
          .node()
          .getLoop()
          .execute(() ->
              broker.groups().openGroup(groupId, self, replicas, partitionIndex % 3 + 1, recorder));
    }
    scheduler.runForMillis(1_000);
    return recorder;
  }

  /** Changes only the metadata, as a single-copy recovery of a partition of the topic does. */
  void recordRecovery(int partitionIndex) {
    Partition partition = image.getPartition(image.findTopic(TOPIC).getGroupId(partitionIndex));
    applyDelta(
        new MetadataDelta.Builder(image).putPartition(partition.withRecovery(replicas)).build());
  }

  void setFeatureLevel(int featureLevel) {
    applyDelta(new MetadataDelta.Builder(image).setFeatureLevel(featureLevel).build());
  }

  /** Keeps the image of a broker at the present version, until it refreshes it. */
  void freezeMetadata(int brokerIndex) {
    frozenImages.put(brokerIndex, image);
  }

  void deleteTopic(String name) {
    applyDelta(new MetadataDelta.Builder(image).removeTopic(image.findTopic(name).id()).build());
  }

  /** Starts or restarts a broker on its disk. */
  void startBroker(int brokerIndex) {
    nodes.start(brokerIndex + 1);
  }

  /** Connects the brokers of each region, as their agents do in a real cluster. */
  void openRegionSessions() {
    for (int brokerIndex = 0; brokerIndex < brokers.length; brokerIndex++) {
      SimulatedNode node = brokers[brokerIndex].node();
      for (int peerIndex = brokerIndex + 3; peerIndex < brokers.length; peerIndex += 3) {
        int peerNodeId = peerIndex + 1;
        node.getLoop()
            .execute(() ->
                node.getTransport().setInterest(Service.METADATA, peerNodeId, PeerInterest.SLOW));
      }
    }
    scheduler.runForMillis(3_000);
  }

  void kill(int brokerIndex) {
    nodes.kill(brokerIndex + 1);
  }

  void powerOff(int brokerIndex) {
    nodes.powerOff(brokerIndex + 1);
  }

  void setClockOffset(int brokerIndex, long offsetMillis) {
    brokers[brokerIndex].node().getLoop().setWallClockOffsetMillis(offsetMillis);
  }

  void resetConnections(int firstBrokerIndex, int secondBrokerIndex) {
    network.resetConnections(firstBrokerIndex + 1, secondBrokerIndex + 1);
  }

  private void startService(TestNode process) {
    int brokerIndex = process.nodeId() - 1;
    SimulatedNode node = process.process();
    SimulatedLoop loop = process.loop();
    ReplicationHost groups = process.host();
    groups.getHealth().setServingClients(true);
    for (int peerIndex = 0; peerIndex < brokers.length; peerIndex++) {
      if (brokerIndex >= 3 || peerIndex >= 3) {
        process.transport().setInterest(Service.REPLICATION, peerIndex + 1, PeerInterest.NONE);
      }
    }
    List<MetadataListener> listeners = new ArrayList<>();
    MetadataSource metadata =
        new MetadataSource() {
          @Override
          public MetadataImage getImage() {
            return frozenImages.getOrDefault(brokerIndex, image);
          }

          @Override
          public boolean holdsLease() {
            return holdsLeases;
          }

          @Override
          public void addListener(MetadataListener listener) {
            listeners.add(listener);
          }
        };
    GroupService service =
        new GroupService(
            loop,
            task -> loop.scheduleMillis(workerDelayMillis, task),
            node.getTransport(),
            groups,
            groups,
            (_, timestamp, callback) ->
                loop.scheduleMillis(
                    offsetLookupMillis, () -> callback.accept(findOffset(timestamp))),
            metadata,
            (_, callback) ->
                loop.scheduleMillis(
                    100,
                    () -> {
                      if (hasControllerLeader) {
                        frozenImages.remove(brokerIndex);
                        callback.accept(ControllerResult.SUCCESS);
                      }
                    }),
            new LiveBrokerRouting(brokerIndex),
            tuningByBrokerIndex.apply(brokerIndex),
            null);
    ApiRegistry apis = new ApiRegistry();
    new ProducerIdHandler().registerHandlers(apis);
    service.registerHandlers(apis);
    brokers[brokerIndex] = new Broker(node, groups, service, apis, listeners);
    for (int shardIndex = 0; brokerIndex < 3 && shardIndex < SHARD_COUNT; shardIndex++) {
      Partition shard = image.getPartition(getRaftGroupId(shardIndex));
      loop.execute(() ->
          service.openReplica(
              shard.groupId(),
              shard.replicas().get(brokerIndex),
              shard.initialVoters(),
              shard.preferredLeaderNodeId(),
              TopicConfig.DEFAULT));
    }
  }

  private OffsetResult findOffset(long timestamp) {
    offsetLookupCount++;
    boolean needsQuorum = timestamp != OffsetLookup.UNCONFIRMED_EARLIEST_TIMESTAMP;
    if (failsOffsetLookups || (needsQuorum && !havePartitionsQuorums)) {
      return OffsetResult.createFailure(PartitionError.UNAVAILABLE);
    }
    assertThat(timestamp).isNegative();
    return OffsetResult.createForOffset(
        timestamp == PartitionClient.LATEST_TIMESTAMP ? logEndOffset : logStartOffset);
  }

  private void registerBroker(int brokerIndex) {
    PeerAddress address =
        SimulatedNetwork.getAddress(brokerIndex + 1, REGIONS.get(brokerIndex % 3));
    var node =
        new io.stretchlog.metadata.Node(Role.BROKER, address, "broker", 9092, 1, 1, State.ACTIVE);
    applyDelta(new MetadataDelta.Builder(image).putNode(node).build());
  }

  private void applyDelta(MetadataDelta delta) {
    MetadataImage previous = image;
    MetadataImage next = image.apply(delta);
    image = next;
    for (Broker broker : brokers) {
      if (broker != null) {
        broker
            .node()
            .getLoop()
            .execute(() ->
                broker
                    .listeners()
                    .forEach(listener -> listener.onImageChanged(previous, next, delta)));
      }
    }
  }

  /** Names the region's replica while it is alive, and otherwise the region's other broker. */
  private final class LiveBrokerRouting implements RoutingView {
    private final int localIndex;

    LiveBrokerRouting(int localIndex) {
      this.localIndex = localIndex;
    }

    @Override
    public Node findGateway(String clientRegion, long groupId, List<Integer> replicaNodeIds) {
      int brokerIndex = REGIONS.indexOf(clientRegion);
      boolean isServing =
          brokers[brokerIndex].node().isAlive() && !silentIndexes.contains(brokerIndex);
      return new Node(isServing ? brokerIndex + 1 : brokerIndex + 4, clientRegion, 9092);
    }

    @Override
    public List<Node> getAdvertisedBrokers(String clientRegion) {
      int brokerIndex = REGIONS.indexOf(clientRegion);
      return IntStream.iterate(brokerIndex, index -> index < brokers.length, index -> index + 3)
          .filter(index -> advertisesDeadBrokers || brokers[index].node().isAlive())
          .filter(index ->
              !(index == localIndex ? redirectingIndexes : drainingIndexes).contains(index))
          .mapToObj(index -> new Node(index + 1, clientRegion, 9092))
          .toList();
    }

    @Override
    public List<Node> listDrainingBrokers(String clientRegion) {
      return drainingIndexes.stream()
          .filter(index -> REGIONS.get(index % 3).equals(clientRegion))
          .map(index -> new Node(index + 1, clientRegion, 9092, clientRegion))
          .toList();
    }

    @Override
    public boolean mayBeAbandoned(Connection connection) {
      return haveGatewaysBeenSilent;
    }

    @Override
    public boolean shouldRedirect(String clientRegion) {
      return areGatewaysDraining || redirectingIndexes.contains(localIndex);
    }
  }
}
