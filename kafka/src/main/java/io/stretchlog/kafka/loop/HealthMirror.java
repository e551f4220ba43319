package io.stretchlog.kafka.loop;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.health.RegionStatus;
import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.metadata.MetadataImage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The brokers' health on a client loop, as of the last change that its mirror has applied. */
final class HealthMirror implements HealthView {
  private record BrokerHealth(
      NodeStatus status, boolean isAssumedToServe, @Nullable BrokerReport report) {}

  private record Snapshot(
      Map<Integer, BrokerHealth> brokersById,
      List<BrokerReport> reports,
      List<BrokerReport> silentAddresses,
      boolean hasLostAllSessions) {}

  private static final BrokerHealth UNKNOWN_BROKER =
      new BrokerHealth(NodeStatus.UNREACHABLE, false, null);

  private final HealthView source;
  private final int nodeId;
  private final List<Runnable> listeners = new ArrayList<>();
  private Snapshot snapshot;

  /** Call it on the core loop. */
  HealthMirror(HealthView source, int nodeId, MetadataImage image) {
    this.source = source;
    this.nodeId = nodeId;
    snapshot = takeSnapshot(image);
  }

  /** Reads the source on the core loop, and returns the task that applies it on the client loop. */
  Runnable captureChange(MetadataImage image) {
    Snapshot captured = takeSnapshot(image);
    return () -> {
      snapshot = captured;
      listeners.forEach(Runnable::run);
    };
  }

  private Snapshot takeSnapshot(MetadataImage image) {
    Map<Integer, BrokerHealth> brokersById = new HashMap<>();
    Stream.concat(Stream.of(nodeId), image.getBrokers().stream().map(broker -> broker.nodeId()))
        .forEach(id ->
            brokersById.put(
                id,
                new BrokerHealth(
                    source.getStatus(id),
                    source.isAssumedToServe(id),
                    source.findBrokerReport(id))));
    return new Snapshot(
        brokersById,
        List.copyOf(source.listBrokerReports()),
        source.listSilentBrokerAddresses(),
        source.hasLostAllSessions());
  }

  private BrokerHealth getBroker(int brokerId) {
    return snapshot.brokersById().getOrDefault(brokerId, UNKNOWN_BROKER);
  }

  @Override
  public NodeStatus getStatus(int brokerId) {
    return getBroker(brokerId).status();
  }

  @Override
  public boolean isAssumedToServe(int brokerId) {
    return getBroker(brokerId).isAssumedToServe();
  }

  @Override
  public @Nullable BrokerReport findBrokerReport(int brokerId) {
    return getBroker(brokerId).report();
  }

  @Override
  public Collection<BrokerReport> listBrokerReports() {
    return snapshot.reports();
  }

  @Override
  public List<BrokerReport> listSilentBrokerAddresses() {
    return snapshot.silentAddresses();
  }

  @Override
  public boolean hasLostAllSessions() {
    return snapshot.hasLostAllSessions();
  }

  @Override
  public long getLastAbsenceNanos() {
    return source.getLastAbsenceNanos();
  }

  @Override
  public boolean hasStalledLoop() {
    return source.hasStalledLoop();
  }

  @Override
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public RegionStatus getRegionStatus(String region) {
    throw new UnsupportedOperationException(
        "only the core loop knows the status of region " + region);
  }

  /** The core loop's view makes the same call. */
  @Override
  public void setBrokerReporter(Supplier<BrokerReport> reporter) {}

  /** The core loop's view makes the same call. */
  @Override
  public void watchBrokers(List<Integer> nodeIds) {}
}
