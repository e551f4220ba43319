package io.stretchlog.simulator;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.agent.AgentConfig;
import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.agent.PartitionReplicaHost;
import io.stretchlog.broker.BrokerNode;
import io.stretchlog.broker.ClientServices;
import io.stretchlog.controller.ClusterFormation;
import io.stretchlog.controller.ControllerNode;
import io.stretchlog.controller.ControllerOptions;
import io.stretchlog.kafka.security.ClientSecurity;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ClusterIdentity;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.DiskIdentity;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.StorageExecutors;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Production brokers and controllers on the simulated clock, network and disks. Brokers count from
 * 1, in regions a, b and c in turn; the controllers are 1001 to 1003. Round trips are 20 (ab), 30
 * (ac) and 40 ms (bc).
 */
public final class SimulatedCluster {
  public static final List<String> REGIONS = List.of("a", "b", "c");
  public static final List<Integer> CONTROLLER_IDS = List.of(1001, 1002, 1003);

  public static final int CLIENT_PORT = 9092;

  private static final String CLUSTER_ID = "simulated";

  public final SimulatedScheduler scheduler;
  public final SimulatedNetwork network;

  /** The fatal errors that nodes have reported; each has killed its process. */
  final List<Throwable> fatalErrors = new ArrayList<>();

  public Tuning tuning =
      Tuning.DEFAULTS
          .with(Settings.CONTROLLER_OFFSETS_PARTITION_COUNT, 2)
          .with(Settings.CONTROLLER_CLIENT_DRAIN_MS, 200);
  StorageConfig storageConfig = StorageConfig.SIMULATION;
  public ReplicationOptions replicationOptions = ReplicationOptions.SIMULATION;
  public BackfillConfig backfillConfig = BackfillConfig.DEFAULT;

  /** For the nodes that start from now on. {@link #relocate} does not update it. */
  List<PeerAddress> configuredControllers =
      CONTROLLER_IDS.stream().map(id -> SimulatedNetwork.getAddress(id, getRegion(id))).toList();

  /** If false, brokers serve no Kafka clients, and the offsets shards run as empty partitions. */
  public boolean hasKafkaLayer;

  /** Gives each broker that starts its number of replica loops. */
  public IntSupplier replicaLoopCounts = () -> Integer.getInteger("stretchlog.replicaLoops", 0);

  /** Gives each starting broker with the Kafka layer its {@code broker.client_loops}. */
  public IntSupplier clientLoopCounts = () -> Integer.getInteger("stretchlog.clientLoops", 0);

  /** By node id, the upper bound of the time that one I/O task takes. */
  public IntToLongFunction maxIoNanos = nodeId -> 1_500_000;

  /** Receives each broker before it starts. */
  BiConsumer<Integer, BrokerNode> brokerInitializer = (nodeId, broker) -> {};

  /** The nodes that recognize their directories as copies at their next start. */
  final Set<Integer> copiedNodeIds = new HashSet<>();

  /** Receives a node id and the fatal error of its process, which it must end. */
  public BiConsumer<Integer, Throwable> fatalErrorHandler =
      (nodeId, error) -> {
        fatalErrors.add(error);
        kill(nodeId);
      };

  private final List<Integer> initialBrokerIds;
  private final Map<Integer, Long> initialDiskIds = new TreeMap<>();
  private final Map<Integer, SimulatedDisk> disks = new TreeMap<>();
  private final Map<Integer, PeerAddress> addresses = new TreeMap<>();
  private final Map<Integer, SimulatedProcess> processes = new TreeMap<>();
  private MetadataImage latestImage = MetadataImage.EMPTY;

  public SimulatedCluster(long seed, int brokersPerRegion) {
    scheduler = new SimulatedScheduler(seed);
    network = new SimulatedNetwork(scheduler);
    // As in production, nodes learn the level from the metadata.
    network.setFeatureLevel(FeatureLevel.INITIAL);
    network.setRoundTripMillis("a", "b", 20);
    network.setRoundTripMillis("a", "c", 30);
    network.setRoundTripMillis("b", "c", 40);
    initialBrokerIds = IntStream.rangeClosed(1, brokersPerRegion * REGIONS.size()).boxed().toList();
    for (int controllerId : CONTROLLER_IDS) {
      initialDiskIds.put(controllerId, scheduler.getRandom().nextLong(1, Long.MAX_VALUE));
      try {
        DataDirectory.initialize(
            getDisk(controllerId),
            new DiskIdentity(
                CLUSTER_ID,
                controllerId,
                getRegion(controllerId),
                initialDiskIds.get(controllerId)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public static String getRegion(int nodeId) {
    return REGIONS.get((nodeId % 1000 - 1) % REGIONS.size());
  }

  static int getControllerId(String region) {
    return CONTROLLER_IDS.get(REGIONS.indexOf(region));
  }

  /** Starts every node, and runs until the cluster is ready and in sync. */
  SimulatedCluster startAll() {
    CONTROLLER_IDS.forEach(this::start);
    initialBrokerIds.forEach(this::start);
    awaitInSync();
    return this;
  }

  /** Starts a node that is not running. An unknown broker id adds a broker with an empty disk. */
  public SimulatedProcess start(int nodeId) {
    PeerAddress address =
        addresses.computeIfAbsent(nodeId, id -> SimulatedNetwork.getAddress(id, getRegion(id)));
    try {
      SimulatedProcess process = startProcess(address, getDisk(nodeId));
      processes.put(nodeId, process);
      process.getStopControl().setClusterStopListener(() -> terminate(nodeId, () -> {}));
      return process;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts a process that the other methods of this class do not know. */
  SimulatedProcess startProcess(PeerAddress address, SimulatedDisk disk) throws IOException {
    int nodeId = address.nodeId();
    DataDirectory.initialize(disk, CLUSTER_ID, nodeId, address.region(), scheduler.getRandom());
    SimulatedLoop loop = scheduler.createLoop();
    StorageExecutors executors =
        disk.createExecutors(
            loop,
            task ->
                loop.scheduleNanos(
                    loop.getRandom().nextLong(200_000, maxIoNanos.applyAsLong(nodeId)), task));
    int replicaLoopCount = CONTROLLER_IDS.contains(nodeId) ? 0 : replicaLoopCounts.getAsInt();
    OwnerLoops loops =
        OwnerLoops.startReplicaLoops(loop, BrokerAgent.createLoopTable(disk, replicaLoopCount));
    Storage storage =
        Storage.open(
            disk,
            createStorageConfig(loops.getCount()),
            executors,
            loops.createStorageLoops(),
            loop::nanoTime,
            loop.getRandom());
    if (copiedNodeIds.contains(nodeId)) {
      storage.markAsCopy(() -> copiedNodeIds.remove(nodeId));
    }
    SimulatedNode node = network.startNode(loop, address, storage.getIdentity().diskId());
    Consumer<Throwable> onFatalError = error -> fatalErrorHandler.accept(nodeId, error);
    List<PeerAddress> controllers = configuredControllers;
    SimulatedProcess process;
    if (CONTROLLER_IDS.contains(nodeId)) {
      ControllerOptions options =
          new ControllerOptions(
              CLUSTER_ID,
              new AgentConfig(Node.Role.CONTROLLER, "", 0, controllers, tuning),
              initialDiskIds,
              initialBrokerIds);
      ControllerNode controller =
          new ControllerNode(
              loop, node.getTransport(), storage, options, replicationOptions, onFatalError);
      controller
          .getMetadata()
          .addListener((previous, image, delta) ->
              latestImage = image.getVersion() > latestImage.getVersion() ? image : latestImage);
      controller.start();
      process = new SimulatedProcess(node, storage, null, controller, null);
    } else {
      BrokerNode broker =
          new BrokerNode(
              loops,
              node.getTransport(),
              storage,
              executors.read(),
              new AgentConfig(Node.Role.BROKER, address.host(), CLIENT_PORT, controllers, tuning),
              replicationOptions,
              backfillConfig,
              onFatalError);
      ClientServices clientServices = null;
      if (hasKafkaLayer) {
        clientServices = createClientServices(node, broker);
      } else {
        broker.setOffsetsHost(
            new PartitionReplicaHost(broker.getPartitions(LoopTable.CORE_LOOP_INDEX)));
      }
      brokerInitializer.accept(nodeId, broker);
      broker.start();
      process = new SimulatedProcess(node, storage, broker, null, clientServices);
    }
    return process;
  }

  /** The checkers read each batch from the tail cache as it is applied, so it must fit a share. */
  private StorageConfig createStorageConfig(int loopCount) {
    return new StorageConfig(
        storageConfig.walFileBytes(),
        storageConfig.checkpointWalBytes(),
        storageConfig.segmentBytes(),
        storageConfig.indexIntervalBytes(),
        storageConfig.tailCacheBytes() * loopCount,
        storageConfig.writeBufferBytes(),
        storageConfig.minFreeBytes());
  }

  private ClientServices createClientServices(SimulatedNode node, BrokerNode broker)
      throws IOException {
    PeerAddress address = node.getAddress();
    Path directory = Path.of("data");
    BrokerConfig self =
        new BrokerConfig(
            address.nodeId(),
            address.host(),
            null,
            null,
            address.port(),
            CLIENT_PORT,
            null,
            null,
            null,
            directory);
    Map<String, RegionConfig> regions = new TreeMap<>();
    for (String region : REGIONS) {
      regions.put(
          region,
          new RegionConfig(
              List.of(),
              null,
              new ControllerConfig(getControllerId(region), region, null, 1, 2, directory),
              null,
              region.equals(address.region()) ? List.of(self) : List.of(),
              Tuning.DEFAULTS));
    }
    ClusterConfig config =
        new ClusterConfig(
            new ClusterIdentity(CLUSTER_ID, null, Map.of()),
            true,
            null,
            null,
            regions,
            tuning.with(Settings.BROKER_CLIENT_LOOPS, clientLoopCounts.getAsInt()));
    ClientSecurity security = new ClientSecurity(config, address.nodeId());
    return new ClientServices(
        node.getLoop(), node.getLoop(), node.getTransport(), broker, config, security);
  }

  /** Returns the node's latest run, which may have ended. */
  public SimulatedProcess getProcess(int nodeId) {
    return processes.get(nodeId);
  }

  boolean isRunning(int nodeId) {
    return processes.containsKey(nodeId) && getProcess(nodeId).node().isAlive();
  }

  /** Returns the nodes of the region that have ever been started. */
  public List<Integer> listNodeIds(String region) {
    return processes.keySet().stream().filter(id -> getRegion(id).equals(region)).toList();
  }

  public SimulatedDisk getDisk(int nodeId) {
    return disks.computeIfAbsent(nodeId, id -> new SimulatedDisk(scheduler.getRandom().nextLong()));
  }

  /** Returns the newest image that any controller has committed. */
  public MetadataImage getImage() {
    return latestImage;
  }

  Partition getPartition(String topic, int partitionIndex) {
    return latestImage.getPartition(latestImage.findTopic(topic).getGroupId(partitionIndex));
  }

  /** Like SIGKILL: connections close and unsynced writes survive. */
  public void kill(int nodeId) {
    getProcess(nodeId).node().kill();
    getDisk(nodeId).killProcess();
  }

  /** Connections go silent and unsynced writes are lost or torn. */
  public void powerOff(int nodeId) {
    getProcess(nodeId).node().powerOff();
    getDisk(nodeId).losePower();
  }

  /** Like SIGTERM: the node drains and closes; then its process ends and {@code onExit} runs. */
  void terminate(int nodeId, Runnable onExit) {
    getProcess(nodeId)
        .shutDown(() -> {
          kill(nodeId);
          onExit.run();
        });
  }

  /** Gives a stopped node an empty disk. */
  void wipeDisk(int nodeId) {
    disks.remove(nodeId);
  }

  /** Gives a stopped controller an empty disk as {@code init} formats it. */
  void markEmptyDisk(int controllerId) throws IOException {
    wipeDisk(controllerId);
    initialDiskIds.put(controllerId, 0L);
    ClusterFormation.markDirectory(getDisk(controllerId));
  }

  /** Gives a stopped node a new host name, in {@code region}. */
  public void relocate(int nodeId, String region) {
    relocate(
        new PeerAddress(
            nodeId, region, "node-" + nodeId + "-at-" + scheduler.getNowMillis(), 9093));
  }

  void relocate(PeerAddress address) {
    addresses.put(address.nodeId(), address);
  }

  /** Returns the running node that leads the group in the highest term, or -1. */
  int findLeader(long groupId) {
    return processes.values().stream()
        .filter(process ->
            process.node().isAlive()
                && process.getGroups(groupId).getLeaderNodeId(groupId) == process.nodeId())
        .max(Comparator.comparing(process -> process.getGroups(groupId).getStatus(groupId).term()))
        .map(SimulatedProcess::nodeId)
        .orElse(-1);
  }

  /** Returns an operator's client of the region's controller. */
  public SimulatedAdmin getAdmin(String region) {
    return new SimulatedAdmin(this, region, "");
  }

  /** Sends a request through the broker's controller client, and runs until its outcome. */
  public ControllerError callController(
      int brokerId, BiConsumer<ControllerClient, Consumer<ControllerResult>> request) {
    AtomicReference<ControllerResult> result = new AtomicReference<>();
    SimulatedProcess process = getProcess(brokerId);
    process.execute(
        () -> request.accept(process.broker().getAgent().getControllerClient(), result::set));
    scheduler.runUntil(() -> result.get() != null, 20_000);
    return result.get().error();
  }

  /**
   * Runs until {@code condition} holds, checking it every 100 ms, and returns the elapsed
   * milliseconds.
   */
  long waitUntil(String description, BooleanSupplier condition, long timeoutMillis) {
    long startMillis = scheduler.getNowMillis();
    while (!condition.getAsBoolean()) {
      if (scheduler.getNowMillis() - startMillis > timeoutMillis) {
        throw new AssertionError(
            "not within "
                + timeoutMillis
                + " simulated ms: "
                + description
                + "\n"
                + describeState());
      }
      scheduler.runForMillis(100);
    }
    return scheduler.getNowMillis() - startMillis;
  }

  /** Runs until the status shows every running node up, every group in sync, and no move. */
  void awaitInSync() {
    waitUntil(
        "all groups are in sync",
        () -> {
          int leaderId = findLeader(Partition.CONTROLLER_GROUP_ID);
          if (leaderId < 0) {
            return false;
          }
          ClusterStatus status = getProcess(leaderId).controller().getLocalStatus();
          return status.isReady()
              && status.underReplicatedCount() + status.moveCount() + status.driftCount() == 0
              && status.controllers().stream().allMatch(node -> node.outOfSyncReplicaCount() == 0)
              && status.links().stream().allMatch(link -> link.relayedPeerCount() == 0)
              && Stream.concat(status.brokers().stream(), status.controllers().stream())
                      .filter(node ->
                          node.isUp()
                              && isRunning(node.id())
                              && node.incarnation()
                                  == getProcess(node.id()).getIdentity().incarnation())
                      .count()
                  == processes.keySet().stream().filter(this::isRunning).count();
        },
        120_000);
  }

  private String describeState() {
    int leaderId = findLeader(Partition.CONTROLLER_GROUP_ID);
    if (leaderId < 0) {
      return "no controller leads; fatal errors: " + fatalErrors;
    }
    SimulatedAdmin admin = getAdmin(getRegion(leaderId));
    ClusterStatus status = admin.getStatus();
    return "at risk: "
        + status.partitionsAtRisk()
        + "\nregions: "
        + status.regions()
        + "\npermits: "
        + status.permits()
        + "\nmoves: "
        + admin.listMoves()
        + "\ndrift: "
        + status.driftCount()
        + "\nfatal errors: "
        + fatalErrors;
  }
}
