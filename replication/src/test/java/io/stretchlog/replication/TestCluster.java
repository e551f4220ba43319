package io.stretchlog.replication;

import io.stretchlog.metadata.Node;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.replication.host.ReplicationNode;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.StorageExecutors;
import io.stretchlog.storage.TestDirectories;
import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Simulated nodes with real storage, sessions and {@link ReplicationHost}s, and no controller. Node
 * ids count from 1, in regions a, b and c in turn; round trips are 20 (ab), 30 (ac) and 40 ms (bc).
 *
 * <pre>{@code
 * TestCluster cluster = new TestCluster(seed, 3);
 * List<ReplicaId> voters = cluster.defineGroup(7, 1, 2, 3);
 * cluster.startAll(node -> node.host().openGroup(7, node.getReplicaId(), voters, 1, machine));
 * }</pre>
 */
public final class TestCluster {
  private static final List<String> REGIONS = List.of("a", "b", "c");

  public final SimulatedScheduler scheduler;
  public final SimulatedNetwork network;

  /** The fatal errors that hosts have reported; each has killed its process. */
  public final List<Throwable> fatalErrors = new ArrayList<>();

  public StorageConfig storageConfig = StorageConfig.SIMULATION;
  public ReplicationOptions options = ReplicationOptions.SIMULATION;

  /** Whether all groups of the nodes that start from now on belong to one replica loop. */
  public boolean hasReplicaLoop;

  /** The nodes whose directory is a copy that has not been confirmed. */
  public final Set<Integer> copiedNodeIds = new TreeSet<>();

  private final int nodeCount;
  private final Map<Integer, SimulatedDisk> disks = new TreeMap<>();
  private final Map<Integer, Long> ioDelayNanos = new TreeMap<>();
  private final Map<Integer, Long> backgroundIoDelayNanos = new TreeMap<>();
  private final Map<Integer, TestNode> nodes = new TreeMap<>();
  private final Map<Long, List<Integer>> groupNodeIds = new TreeMap<>();
  private Consumer<TestNode> onStart = node -> {};

  public TestCluster(long seed, int nodeCount) {
    this.nodeCount = nodeCount;
    scheduler = new SimulatedScheduler(seed);
    network = new SimulatedNetwork(scheduler);
    network.setRoundTripMillis("a", "b", 20);
    network.setRoundTripMillis("a", "c", 30);
    network.setRoundTripMillis("b", "c", 40);
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      wipeDisk(nodeId);
    }
  }

  public static String getRegion(int nodeId) {
    return REGIONS.get((nodeId - 1) % REGIONS.size());
  }

  /**
   * Tells the locator where a group is, and returns the replica ids of the nodes' present disks.
   */
  public List<ReplicaId> defineGroup(long groupId, Integer... nodeIds) {
    groupNodeIds.put(groupId, List.of(nodeIds));
    return Arrays.stream(nodeIds)
        .map(nodeId -> new ReplicaId(nodeId, initializeDisk(nodeId), getRegion(nodeId), 0))
        .toList();
  }

  public GroupLocator getLocator() {
    return new GroupLocator() {
      @Override
      public List<Integer> getReplicaNodeIds(long groupId) {
        return groupNodeIds.getOrDefault(groupId, List.of());
      }

      @Override
      public List<Integer> getBrokerNodeIds(String region) {
        return IntStream.rangeClosed(1, nodeCount)
            .filter(nodeId -> getRegion(nodeId).equals(region))
            .boxed()
            .toList();
      }
    };
  }

  /** Starts every node. {@code onStart} builds the upper layers, now and after each restart. */
  public void startAll(Consumer<TestNode> onStart) {
    this.onStart = onStart;
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      start(nodeId);
    }
  }

  /** Starts a node that is not running, from its disk. */
  public TestNode start(int nodeId) {
    initializeDisk(nodeId);
    SimulatedLoop loop = scheduler.createLoop();
    LoopTable table = new LoopTable(hasReplicaLoop ? 1 : 0);
    table.limitCoreGroups(0);
    OwnerLoops loops = OwnerLoops.startReplicaLoops(loop, table);
    Storage storage = openStorage(nodeId, loops);
    if (copiedNodeIds.contains(nodeId)) {
      storage.markAsCopy(() -> copiedNodeIds.remove(nodeId));
    }
    String region = getRegion(nodeId);
    SimulatedNode process =
        network.startNode(
            loop, SimulatedNetwork.getAddress(nodeId, region), storage.getIdentity().diskId());
    for (int peerId = 1; peerId <= nodeCount; peerId++) {
      process.getTransport().declarePeer(SimulatedNetwork.getAddress(peerId, getRegion(peerId)));
      process.getTransport().setInterest(Service.REPLICATION, peerId, PeerInterest.FAST);
    }
    Consumer<Throwable> onFatalError =
        error -> {
          fatalErrors.add(error);
          kill(nodeId);
        };
    ReplicationHost host =
        new ReplicationNode(
                loops,
                process.getTransport(),
                Node.Role.BROKER,
                storage,
                getLocator(),
                options,
                onFatalError)
            .getGroups(loops.getCount() - 1);
    TestNode node = new TestNode(nodeId, region, process, storage, host);
    nodes.put(nodeId, node);
    onStart.accept(node);
    return node;
  }

  /** Returns the node's latest run, which may have ended. */
  public TestNode getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  public SimulatedDisk getDisk(int nodeId) {
    return disks.get(nodeId);
  }

  /** Like SIGKILL: connections close and unsynced writes survive. */
  public void kill(int nodeId) {
    getNode(nodeId).process().kill();
    getDisk(nodeId).killProcess();
  }

  /** Connections go silent and unsynced writes are lost or torn. */
  public void powerOff(int nodeId) {
    getNode(nodeId).process().powerOff();
    getDisk(nodeId).losePower();
  }

  /** Adds {@code delayMillis} to each I/O task that the node starts from now on. */
  public void setIoDelay(int nodeId, long delayMillis) {
    ioDelayNanos.put(nodeId, delayMillis * 1_000_000);
    setBackgroundIoDelay(nodeId, delayMillis);
  }

  /** Like {@link #setIoDelay}, but only for segment writes and checkpoints. */
  public void setBackgroundIoDelay(int nodeId, long delayMillis) {
    backgroundIoDelayNanos.put(nodeId, delayMillis * 1_000_000);
  }

  /** Gives a stopped node an empty disk. */
  public void wipeDisk(int nodeId) {
    replaceDisk(nodeId, new SimulatedDisk(scheduler.getRandom().nextLong()));
  }

  /** Gives a stopped node another disk, such as an older copy of its own. */
  public void replaceDisk(int nodeId, SimulatedDisk disk) {
    disks.put(nodeId, disk);
  }

  /** Runs until a live node leads the group and has committed in its term, and returns it. */
  public TestNode awaitLeader(long groupId) {
    scheduler.runUntil(() -> findLeader(groupId) != null, 15_000);
    return findLeader(groupId);
  }

  private TestNode findLeader(long groupId) {
    for (TestNode node : nodes.values()) {
      if (node.process().isAlive()
          && node.host().getLeaderNodeId(groupId) == node.nodeId()
          && node.host().getStatus(groupId).isLeader()) {
        return node;
      }
    }
    return null;
  }

  private long initializeDisk(int nodeId) {
    try {
      return DataDirectory.initialize(
              getDisk(nodeId), "simulated", nodeId, getRegion(nodeId), scheduler.getRandom())
          .diskId();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Executor createIoExecutor(int nodeId, SimulatedLoop loop, Map<Integer, Long> delayNanos) {
    return getDisk(nodeId)
        .wrapExecutor(task ->
            loop.scheduleNanos(
                loop.getRandom().nextLong(200_000, 1_500_000) + delayNanos.getOrDefault(nodeId, 0L),
                task));
  }

  private Storage openStorage(int nodeId, OwnerLoops loops) {
    SimulatedLoop loop = (SimulatedLoop) loops.getCoreLoop();
    Executor io = createIoExecutor(nodeId, loop, ioDelayNanos);
    Executor background = createIoExecutor(nodeId, loop, backgroundIoDelayNanos);
    // Compression takes CPU time, which a slow disk does not lengthen.
    Executor codec = getDisk(nodeId).wrapExecutor(task -> loop.scheduleNanos(200_000, task));
    try {
      if (network.getFeatureLevel() >= FeatureLevel.LEVEL_1) {
        TestDirectories.raiseFormatVersion(getDisk(nodeId), FormatVersion.MAX_SUPPORTED);
      }
      return Storage.open(
          getDisk(nodeId),
          storageConfig,
          new StorageExecutors(loop, io, background, io, codec),
          loops.createStorageLoops(),
          loop::nanoTime,
          loop.getRandom());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
