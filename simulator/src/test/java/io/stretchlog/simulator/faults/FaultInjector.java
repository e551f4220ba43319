package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Injects faults, and ends each after its duration. Faults may overlap. */
final class FaultInjector {
  static final int MAX_FLAP_PAUSE_MILLIS = 900;

  /**
   * The kinds of faults. Each run enables a random subset, so that rare combinations dominate some.
   */
  enum Kind {
    ISOLATE_REGION,
    ISOLATE_NODE,
    CUT_LINK,
    CUT_ONE_WAY,
    RESET_CONNECTIONS,
    STALL_CHANNEL,
    STALL_BACKFILL,
    DEGRADE_LINK,
    SLOW_LINK,
    SLOW_REGION,
    FLAP_REGION,
    DROP_PACKETS,
    SLOW_LOOP,
    FLAP_PROCESS,
    SKEW_CLOCK,
    PAUSE_PROCESS,
    PAUSE_CORE_THREAD,
    PAUSE_CLIENT_LOOP,
    KILL,
    POWER_OFF,
    POWER_OFF_REGION,
    POWER_OFF_ALL,
    KILL_CONTROLLERS,
    CRASH_DURING_IO,
    FAIL_FSYNC,
    STALL_DISK,
    SLOW_DISK,
    FILL_DISK,
    /** This and the following kinds apply only to the unreliable region. */
    WIPE_DISK,
    WIPE_REGION,
    FLIP_SEGMENT_BIT,
    FLIP_ANY_BIT;

    boolean losesData() {
      return compareTo(WIPE_DISK) >= 0;
    }
  }

  private final FaultCluster cluster;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final DiskLossBudget budget;
  private final List<Runnable> activeCuts = new ArrayList<>();
  private final List<ClusterNode> backfillStalledNodes = new ArrayList<>();
  private final List<Runnable> stallResets = new ArrayList<>();
  private final List<Runnable> undoActions = new ArrayList<>();

  FaultInjector(FaultCluster cluster, DiskLossBudget budget) {
    this.cluster = cluster;
    this.budget = budget;
    network = cluster.network;
    random = cluster.random;
    cluster.addStepListener(this::stallBackfill);
  }

  /**
   * Injects a fault on {@code node}, its region or a link of it, for {@code durationMillis}. The
   * result ends it early.
   */
  Runnable injectFault(Kind kind, ClusterNode node, long durationMillis) {
    ClusterNode peer = cluster.chooseRemoteNode(node);
    cluster.trace.recordEvent("fault-" + kind, node, "peer " + peer, durationMillis);
    if (kind.losesData()) {
      budget.recordUnpermittedLoss();
    }
    if (kind == Kind.WIPE_DISK || kind == Kind.WIPE_REGION) {
      LongStream.range(0, cluster.getImage().getNextGroupId())
          .filter(groupId -> node.findRaftNode(groupId) != null)
          .forEach(groupId -> cluster.recordIfGapOpen("disk-loss", groupId));
    }
    Runnable undo = applyFault(kind, node, peer);
    // A distinct object for each fault, whatever lambda it wraps.
    Runnable action =
        new Runnable() {
          @Override
          public void run() {
            if (undoActions.remove(this)) {
              cluster.trace.recordEvent("fault-end", kind, node);
              undo.run();
            }
          }
        };
    undoActions.add(action);
    cluster.scheduler.scheduleMillis(durationMillis, action);
    return action;
  }

  /** Kills {@code node} and replaces the content of its disk by {@code backup}. */
  void restoreDisk(ClusterNode node, SimulatedDisk backup) {
    cluster.trace.recordEvent("fault-RESTORE_DISK", node);
    budget.recordUnpermittedLoss();
    node.kill();
    node.hasDamagedDisk = true;
    node.disk.restore(backup);
  }

  /** Ends every fault now. */
  void endAllFaults() {
    List.copyOf(undoActions).forEach(Runnable::run);
    stallResets.forEach(Runnable::run);
    stallResets.clear();
  }

  /** Returns the action that ends the fault. */
  private Runnable applyFault(Kind kind, ClusterNode node, ClusterNode peer) {
    SimulatedDisk disk = node.disk;
    return switch (kind) {
      case ISOLATE_REGION -> addCut(() -> network.isolateRegion(node.region));
      case ISOLATE_NODE -> addCut(() -> network.isolateNode(node.id));
      case CUT_LINK -> addCut(() -> network.cut(node.region, peer.region));
      case CUT_ONE_WAY -> addCut(() -> network.cutOneWay(node.region, peer.region));
      case RESET_CONNECTIONS ->
          breakConnections(node, other -> network.resetConnections(node.id, other.id));
      case STALL_CHANNEL -> breakConnections(node, other -> stallChannel(node, other));
      case STALL_BACKFILL -> {
        backfillStalledNodes.add(node);
        yield () -> {
          backfillStalledNodes.remove(node);
          cluster.brokers.forEach(other -> network.resetConnections(node.id, other.id));
        };
      }
      case DEGRADE_LINK -> degradeLink(node.region, peer.region);
      case SLOW_LINK -> slowLinks(node.region, List.of(peer.region));
      case SLOW_REGION ->
          slowLinks(
              node.region, REGIONS.stream().filter(other -> !other.equals(node.region)).toList());
      case FLAP_REGION ->
          repeatFault(
              Kind.ISOLATE_REGION, node, drawSeverity(100, 3_000), drawSeverity(100, 3_000));
      case DROP_PACKETS -> {
        network.setNodeLossPercent(node.id, drawSeverity(5, 30));
        yield () -> network.setNodeLossPercent(node.id, 0);
      }
      case SLOW_LOOP ->
          changeOwnerLoop(
              node,
              loop -> loop.setTaskDurationNanos(drawSeverity(1_000_000, 30_000_000)),
              loop -> loop.setTaskDurationNanos(0));
      case FLAP_PROCESS ->
          repeatFault(
              Kind.PAUSE_PROCESS,
              node,
              drawSeverity(50, MAX_FLAP_PAUSE_MILLIS),
              drawSeverity(50, 1_000));
      case SKEW_CLOCK -> changeLoop(node, this::skewClock, loop -> loop.setClockRate(1));
      case PAUSE_PROCESS -> changeLoop(node, SimulatedLoop::pause, SimulatedLoop::resume);
      case PAUSE_CORE_THREAD ->
          changeOwnerLoop(node, SimulatedLoop::pauseThread, SimulatedLoop::resume);
      case PAUSE_CLIENT_LOOP -> pauseClientLoop(node);
      case KILL -> stopNodes(List.of(node), ClusterNode::kill);
      case POWER_OFF -> stopNodes(List.of(node), ClusterNode::powerOff);
      case POWER_OFF_REGION -> stopNodes(cluster.listNodes(node.region), ClusterNode::powerOff);
      case POWER_OFF_ALL -> stopNodes(cluster.nodes, ClusterNode::powerOff);
      case KILL_CONTROLLERS -> stopNodes(cluster.controllers, ClusterNode::kill);
      case CRASH_DURING_IO -> {
        disk.crashAfterOperations(random.nextInt(40));
        yield () -> disk.crashAfterOperations(-1);
      }
      case FAIL_FSYNC -> {
        disk.failNextSync();
        yield disk::cancelSyncFailure;
      }
      case STALL_DISK -> {
        disk.setStalled(true);
        yield () -> disk.setStalled(false);
      }
      case SLOW_DISK -> {
        long previousNanos = node.maxIoNanos;
        node.maxIoNanos = drawSeverity(20_000_000, 3_000_000_000L);
        yield () -> node.maxIoNanos = Math.min(node.maxIoNanos, previousNanos);
      }
      case FILL_DISK -> {
        node.hasFilledDisk = true;
        disk.setFreeBytes(
            random.nextBoolean()
                ? 0
                : random.nextLong(StorageConfig.SIMULATION.minFreeBytes() * 5 / 4));
        yield () -> disk.setFreeBytes(Long.MAX_VALUE);
      }
      case WIPE_DISK -> stopNodes(List.of(node), FaultInjector::wipeDisk);
      case WIPE_REGION -> stopNodes(cluster.listNodes(node.region), FaultInjector::wipeDisk);
      case FLIP_SEGMENT_BIT -> flipBit(node, random.nextInt(4) == 0 ? "extents/" : "segments/");
      case FLIP_ANY_BIT ->
          stopNodes(
              List.of(node),
              stopped -> {
                stopped.kill();
                flipBit(
                    stopped, cluster.chooseRandom(List.of("", "wal/", "checkpoint", "metadata")));
              });
    };
  }

  /** Returns a value with a uniform logarithm, because the mild faults are the hard ones. */
  private long drawSeverity(long min, long max) {
    long severity = (long) (min * Math.pow((double) max / min, random.nextDouble()));
    cluster.trace.recordEvent("severity", severity);
    return severity;
  }

  private Runnable slowLinks(String region, List<String> otherRegions) {
    long roundTripMillis = drawSeverity(150, 1_000);
    otherRegions.forEach(other -> network.setRoundTripMillis(region, other, roundTripMillis));
    return cluster::resetLinks;
  }

  private Runnable repeatFault(
      Kind kind, ClusterNode node, long activeMillis, long inactiveMillis) {
    return new Runnable() {
      private Runnable undo;
      private Timer timer = cluster.scheduler.scheduleMillis(0, this::toggleFault);

      private void toggleFault() {
        if (undo == null) {
          undo = applyFault(kind, node, node);
        } else {
          undo.run();
          undo = null;
        }
        timer =
            cluster.scheduler.scheduleMillis(
                undo == null ? inactiveMillis : activeMillis, this::toggleFault);
      }

      @Override
      public void run() {
        timer.cancel();
        if (undo != null) {
          undo.run();
        }
      }
    };
  }

  /** The stall lasts until the transport notices it, or until {@link #endAllFaults}. */
  private void stallChannel(ClusterNode node, ClusterNode other) {
    network.stallChannel(node.id, other.id, random.nextBoolean() ? Channel.LIVE : Channel.BULK);
    stallResets.add(() -> network.resetConnections(node.id, other.id));
  }

  /** Keeps the gaps of {@code node} open, by silencing each bulk connection before it is used. */
  private void stallBackfill(ClusterNode node) {
    if (node.isBroker()
        && backfillStalledNodes.contains(node)
        && node.getProcess().getPartitionStats().backfill().partitionCount() > 0) {
      cluster.brokers.forEach(other -> network.stallChannel(node.id, other.id, Channel.BULK));
    }
  }

  private Runnable addCut(Runnable cut) {
    activeCuts.add(cut);
    cut.run();
    return () -> {
      activeCuts.remove(cut);
      network.heal();
      activeCuts.forEach(Runnable::run);
    };
  }

  private Runnable breakConnections(ClusterNode node, Consumer<ClusterNode> breaker) {
    cluster.nodes.stream().filter(other -> other != node && random.nextBoolean()).forEach(breaker);
    return () -> {};
  }

  private Runnable degradeLink(String firstRegion, String secondRegion) {
    switch (random.nextInt(3)) {
      case 0 -> network.setLossPercent(firstRegion, secondRegion, random.nextDouble(1, 20));
      case 1 -> network.setJitterMillis(firstRegion, secondRegion, random.nextDouble(10, 600));
      default ->
          network.setBytesPerSecond(firstRegion, secondRegion, random.nextLong(20_000, 200_000));
    }
    return cluster::resetLinks;
  }

  private void skewClock(SimulatedLoop loop) {
    loop.setClockRate(Math.pow(2, random.nextDouble(-2, 2)));
    loop.setWallClockOffsetMillis(random.nextLong(-3_600_000, 3_600_000));
  }

  private Runnable pauseClientLoop(ClusterNode node) {
    List<SimulatedLoop> loops =
        node.isRunning() ? node.getProcess().getLoop().listChildLoops("client-") : List.of();
    if (loops.isEmpty()) {
      return () -> {};
    }
    SimulatedLoop loop = cluster.chooseRandom(loops);
    loop.pauseThread();
    return loop::resume;
  }

  private static Runnable changeLoop(
      ClusterNode node, Consumer<SimulatedLoop> change, Consumer<SimulatedLoop> undo) {
    if (!node.isRunning()) {
      return () -> {};
    }
    SimulatedLoop loop = node.getProcess().getLoop();
    change.accept(loop);
    return () -> undo.accept(loop);
  }

  /** Like {@link #changeLoop}, for the core loop or one of the replica loops. */
  private Runnable changeOwnerLoop(
      ClusterNode node, Consumer<SimulatedLoop> change, Consumer<SimulatedLoop> undo) {
    List<SimulatedLoop> loops = node.isRunning() ? node.getProcess().listOwnerLoops() : List.of();
    if (loops.size() <= 1) {
      return changeLoop(node, change, undo);
    }
    SimulatedLoop loop = cluster.chooseRandom(loops);
    change.accept(loop);
    return () -> undo.accept(loop);
  }

  private static Runnable stopNodes(List<ClusterNode> nodes, Consumer<ClusterNode> stop) {
    for (ClusterNode node : nodes) {
      node.stopCount++;
      stop.accept(node);
    }
    return () -> nodes.forEach(node -> node.stopCount--);
  }

  private static void wipeDisk(ClusterNode node) {
    node.powerOff();
    node.disk.wipe();
  }

  private Runnable flipBit(ClusterNode node, String pathPrefix) {
    node.hasDamagedDisk = true;
    cluster.trace.recordEvent("bit-flip", node, node.disk.flipRandomBit(pathPrefix));
    return () -> {};
  }
}
