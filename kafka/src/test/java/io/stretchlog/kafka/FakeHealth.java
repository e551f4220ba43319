package io.stretchlog.kafka;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import io.stretchlog.health.RegionStatus;
import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.transport.PeerFlags;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The health that a test sets, as broker 1 sees it. No other broker is serving at first. */
final class FakeHealth implements HealthView {
  private final List<Runnable> listeners = new ArrayList<>();
  private final Map<Integer, BrokerReport> brokerReports = new HashMap<>();
  private Supplier<BrokerReport> reporter;
  private Set<Integer> servingNodeIds = Set.of();
  private Set<Integer> degradedNodeIds = Set.of();
  private State impairedState = State.DEGRADED;
  private Reason degradationReason = Reason.NONE;
  private Set<Integer> withholdingNodeIds = Set.of();
  private Set<Integer> drainingNodeIds = Set.of();

  volatile boolean hasStalledLoop;
  volatile long lastAbsenceNanos = System.nanoTime() - TestBroker.TIMEOUT.toNanos();

  void setServing(Integer... nodeIds) {
    servingNodeIds = Set.of(nodeIds);
    listeners.forEach(Runnable::run);
  }

  void setDegraded(Reason reason, Integer... nodeIds) {
    degradationReason = reason;
    degradedNodeIds = Set.of(nodeIds);
    listeners.forEach(Runnable::run);
  }

  void setSlow(Integer... nodeIds) {
    impairedState = State.SLOW;
    setDegraded(Reason.SLOW_DISK, nodeIds);
  }

  void setDraining(Integer... nodeIds) {
    drainingNodeIds = Set.of(nodeIds);
    listeners.forEach(Runnable::run);
  }

  void setWithholding(Integer... nodeIds) {
    withholdingNodeIds = Set.of(nodeIds);
    listeners.forEach(Runnable::run);
  }

  @Override
  public NodeStatus getStatus(int nodeId) {
    if (nodeId != 1 && !servingNodeIds.contains(nodeId)) {
      return NodeStatus.UNREACHABLE;
    }
    boolean isDegraded = degradedNodeIds.contains(nodeId);
    return new NodeStatus(
        isDegraded ? impairedState : State.HEALTHY,
        isDegraded ? degradationReason : Reason.NONE,
        true,
        drainingNodeIds.contains(nodeId),
        withholdingNodeIds.contains(nodeId) ? PeerFlags.SHARE_COUNT : 0);
  }

  @Override
  public RegionStatus getRegionStatus(String region) {
    return RegionStatus.HEALTHY;
  }

  @Override
  public boolean isAssumedToServe(int nodeId) {
    return hasLostAllSessions();
  }

  @Override
  public boolean hasLostAllSessions() {
    return getStatus(1).reason() == Reason.ISOLATED && servingNodeIds.isEmpty();
  }

  @Override
  public long getLastAbsenceNanos() {
    return lastAbsenceNanos;
  }

  @Override
  public boolean hasStalledLoop() {
    return hasStalledLoop;
  }

  @Override
  public void setBrokerReporter(Supplier<BrokerReport> newReporter) {
    reporter = newReporter;
  }

  /** Makes {@code nodeId} report a variant of what broker 1 reports now. */
  void setBrokerReport(int nodeId, UnaryOperator<BrokerReport.Builder> customizer) {
    brokerReports.put(1, reporter.get());
    brokerReports.put(nodeId, customizer.apply(reporter.get().toBuilder()).build());
    listeners.forEach(Runnable::run);
  }

  @Override
  public BrokerReport findBrokerReport(int nodeId) {
    return brokerReports.get(nodeId);
  }

  @Override
  public Collection<BrokerReport> listBrokerReports() {
    return brokerReports.values();
  }

  @Override
  public void watchBrokers(List<Integer> nodeIds) {}

  @Override
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }
}
