package io.stretchlog.simulator.faults;

import io.stretchlog.raft.RaftNode;
import io.stretchlog.replication.RaftInspector;
import io.stretchlog.simulator.SimulatedCluster;
import io.stretchlog.simulator.SimulatedProcess;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.function.Consumer;

/** The machine of one broker or controller: its disk, and the process that currently runs on it. */
final class ClusterNode {
  final int id;
  final String region;

  final SimulatedDisk disk;

  /** Upper bound of the time that one I/O task takes. */
  long maxIoNanos = 1_500_000;

  /** While positive, the node is not restarted. */
  int stopCount;

  /** Whether a bit flip or a restore entitles the node to give up its disk id. */
  boolean hasDamagedDisk;

  boolean hasFilledDisk;

  /** Receives what each new process has found on the disk. */
  Consumer<Recovery> recoveryListener = recovery -> {};

  private final FaultCluster cluster;
  private final SimulatedCluster base;
  private SimulatedProcess process;
  private RaftInspector inspector;
  private long lastIncarnation;

  ClusterNode(FaultCluster cluster, SimulatedCluster base, int id) {
    this.cluster = cluster;
    this.base = base;
    this.id = id;
    region = SimulatedCluster.getRegion(id);
    disk = base.getDisk(id);
  }

  /** Returns the running process, or null. */
  SimulatedProcess getProcess() {
    return process;
  }

  boolean isRunning() {
    return process != null;
  }

  boolean isBroker() {
    return !SimulatedCluster.CONTROLLER_IDS.contains(id);
  }

  /** Returns whether the node is a broker that accepts client connections. */
  boolean isServingClients() {
    return process != null && isBroker() && process.broker().getAgent().isServing();
  }

  long getLastIncarnation() {
    return lastIncarnation;
  }

  /** Returns the node's open replica of {@code groupId}, or null. */
  RaftNode findRaftNode(long groupId) {
    return process == null ? null : inspector.findRaftNode(groupId);
  }

  /** Gives the next process another host name. */
  void changeAddress() {
    base.relocate(id, region);
  }

  /** Starts a process. An injected disk fault can make that fail; the node then stays stopped. */
  void start() {
    try {
      process = base.start(id);
    } catch (UncheckedIOException e) {
      handleFailure(e.getCause());
      return;
    }
    Recovery recovery = process.storage().getRecovery();
    Invariant.NO_UNEXPECTED_FAILURE.check(
        hasDamagedDisk || !recovery.damaged(), "%s reports damage on an undamaged disk", this);
    recoveryListener.accept(recovery);
    inspector = new RaftInspector(process.getReplication());
    lastIncarnation = process.getIdentity().incarnation();
    cluster.trace.recordEvent("start", this, process.getIdentity().diskId());
    process.listOwnerLoops().forEach(loop -> cluster.registerLoop(loop, this));
  }

  /** Like SIGKILL: connections close and unsynced writes survive. */
  void kill() {
    if (process != null) {
      process.node().kill();
      process = null;
    }
    disk.killProcess();
  }

  /** Connections go silent, and unsynced writes are lost or torn. */
  void powerOff() {
    if (process != null) {
      process.node().powerOff();
      process = null;
    }
    disk.losePower();
  }

  /** Ends the process, and fails the run unless an injected fault explains {@code error}. */
  void handleFailure(Throwable error) {
    String message = String.valueOf(error.getMessage());
    boolean isInjected =
        error instanceof DiskFullException
            || (error instanceof IOException && message.startsWith("Simulated"));
    boolean isDamageReport =
        hasDamagedDisk
            && error instanceof IOException
            && message.toLowerCase(Locale.ROOT).contains("data directory");
    if (error instanceof Invariant.Violation violation) {
      throw violation;
    }
    if (!isInjected && !isDamageReport) {
      throw new Invariant.Violation(
          Invariant.NO_UNEXPECTED_FAILURE, this + " failed: " + error, error);
    }
    cluster.trace.recordEvent("process-failure", this, message);
    if (disk.hasCrashed()) {
      powerOff();
    } else if (message.contains("Move its content away")) {
      disk.wipe();
    } else {
      kill();
    }
  }

  @Override
  public String toString() {
    return "node " + id + region;
  }
}
