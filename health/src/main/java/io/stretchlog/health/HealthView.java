package io.stretchlog.health;

import io.stretchlog.health.proto.BrokerReport;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a node knows of the cluster's health without asking a controller. Used on its loop. */
public interface HealthView {
  /** Returns the status of any node, this one included. Cheap enough to call per request. */
  NodeStatus getStatus(int nodeId);

  /** Returns the present status of a region. Listeners do not report its changes. */
  RegionStatus getRegionStatus(String region);

  /**
   * Returns whether an unreachable broker of this region must be advertised nevertheless: either
   * {@link #hasLostAllSessions}, or this node hears only controllers, or the region is starting and
   * that broker has not served yet. A substitute would get the whole region's backlog, and could
   * reorder it at the handover.
   */
  boolean isAssumedToServe(int nodeId);

  /** Returns whether this node is isolated even from its own region, as after a disk stall. */
  boolean hasLostAllSessions();

  /**
   * Returns the loop's last {@code nanoTime} at which other brokers may have judged this one
   * unresponsive, because a loop had paused or it had no session; initially the start time. It is
   * correct even in the first task after a pause. Thread-safe.
   */
  long getLastAbsenceNanos();

  /** Returns whether an absence lasts, because one of the loops does not run. Thread-safe. */
  default boolean hasStalledLoop() {
    return false;
  }

  /** Makes this node's heartbeats carry the result of {@code reporter}, which each tick calls. */
  void setBrokerReporter(Supplier<BrokerReport> reporter);

  /** Returns the report of this broker or of a connected one, or null. Changes call listeners. */
  @Nullable BrokerReport findBrokerReport(int nodeId);

  /** Returns all results of {@link #findBrokerReport}. */
  Collection<BrokerReport> listBrokerReports();

  /**
   * Returns the client addresses that peers have last had from brokers that have just gone silent.
   * An addition calls listeners.
   */
  default List<BrokerReport> listSilentBrokerAddresses() {
    return List.of();
  }

  /** Keeps sessions with {@code nodeIds} from now on, replacing the previous set. */
  void watchBrokers(List<Integer> nodeIds);

  /** Runs {@code listener} after the status of any node has changed, or an absence has ended. */
  void addListener(Runnable listener);
}
