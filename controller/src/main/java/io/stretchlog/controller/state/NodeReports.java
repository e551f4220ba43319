package io.stretchlog.controller.state;

import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.agent.NodeAgent;
import io.stretchlog.health.HealthView;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.metadata.BucketState;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The latest periodic report of each node, and what follows from them about liveness. */
public final class NodeReports {
  private static final long MAX_REPORT_AGE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(NodeAgent.REPORT_INTERVAL_MILLIS * 4);
  private static final long MAX_SYNC_STATE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A session can outlast the last report of it by one interval. */
  private static final long DEAD_AFTER_NANOS =
      TimeUnit.MILLISECONDS.toNanos(3_000 + NodeAgent.REPORT_INTERVAL_MILLIS);

  private record Received(NodeInfo sender, Wire.NodeReport report, long receivedNanos) {}

  private final EventLoop loop;
  private final Transport transport;
  private final HealthView health;
  private final long startNanos;
  private final SortedMap<Integer, Received> reports = new TreeMap<>();

  /** By node, when any node last reported a session with it. */
  private final Map<Integer, Long> lastSeenNanos = new HashMap<>();

  private final Map<Integer, Long> appliedVersions = new HashMap<>();
  private Wire.@Nullable ReplicaSyncState syncState;
  private long syncStateNanos;

  public NodeReports(EventLoop loop, Transport transport, HealthView health) {
    this.loop = loop;
    this.transport = transport;
    this.health = health;
    startNanos = loop.nanoTime();
  }

  public void addReport(NodeInfo sender, Wire.NodeReport report) {
    Long nowNanos = loop.nanoTime();
    reports.put(sender.nodeId(), new Received(sender, report, nowNanos));
    if (!report.getIsApplyingMetadata()) {
      appliedVersions.put(sender.nodeId(), report.getMetadataVersion());
    }
    report.getConnectedNodeIdsList().forEach(nodeId -> lastSeenNanos.put(nodeId, nowNanos));
  }

  /** Returns the recent report of the process that is connected as {@code nodeId}, or null. */
  public Wire.@Nullable NodeReport findReport(int nodeId) {
    Received received = reports.get(nodeId);
    NodeInfo process = findProcess(nodeId);
    boolean isCurrent =
        received != null
            && process != null
            && process.incarnation() == received.sender().incarnation()
            && loop.nanoTime() - received.receivedNanos() <= MAX_REPORT_AGE_NANOS;
    return received != null && isCurrent ? received.report() : null;
  }

  /** Returns the last metadata version that the node had stored and applied to its replicas. */
  public long getAppliedVersion(int nodeId) {
    return appliedVersions.getOrDefault(nodeId, 0L);
  }

  /** Returns the heap limit that the node last reported, or {@link Long#MAX_VALUE}. */
  public long getMaxHeapBytes(int nodeId) {
    return getLimit(nodeId, BrokerAgent.MAX_HEAP_BYTES);
  }

  /**
   * Returns the space that the node last reported, by default an unlimited volume of its own.
   * Release 0.2.1 reports only the free bytes, and 0.3.0 no volume.
   */
  public DiskSpace getDiskSpace(int nodeId) {
    Received received = reports.get(nodeId);
    Wire.NodeReport report =
        received == null ? Wire.NodeReport.getDefaultInstance() : received.report();
    return new DiskSpace(
        report.getCountersOrDefault(BrokerAgent.DISK_VOLUME_ID, -nodeId),
        report.getCountersOrDefault("diskTotalBytes", 0),
        getLimit(nodeId, "diskFreeBytes"),
        report.getCountersOrDefault("diskMinFreeBytes", 0));
  }

  private long getLimit(int nodeId, String counterName) {
    Received received = reports.get(nodeId);
    return received == null
        ? Long.MAX_VALUE
        : received.report().getCountersOrDefault(counterName, Long.MAX_VALUE);
  }

  /** Returns the recent reports, by node id. */
  public SortedMap<Integer, Wire.NodeReport> getReports() {
    SortedMap<Integer, Wire.NodeReport> current = new TreeMap<>();
    for (int nodeId : reports.keySet()) {
      Wire.NodeReport report = findReport(nodeId);
      if (report != null) {
        current.put(nodeId, report);
      }
    }
    return current;
  }

  /** Returns the summary for brokers, or null until all nodes have had time to report. */
  public Wire.@Nullable ReplicaSyncState getReplicaSyncState() {
    long nowNanos = loop.nanoTime();
    if (syncState == null
        ? nowNanos - startNanos > MAX_REPORT_AGE_NANOS
        : nowNanos - syncStateNanos > MAX_SYNC_STATE_AGE_NANOS) {
      syncState = ReplicaSyncState.encodeReports(getReports());
      syncStateNanos = nowNanos;
    }
    return syncState;
  }

  /** Returns whether the node is this controller or has a session with it. */
  public boolean isReachable(int nodeId) {
    return findProcess(nodeId) != null;
  }

  /** Returns whether {@code image} has this process or a connected one. No backup has either. */
  boolean hasRegisteredProcess(MetadataImage image) {
    return image.getNodes().stream()
        .anyMatch(node -> {
          NodeInfo process = findProcess(node.nodeId());
          return process != null && process.incarnation() == node.incarnation();
        });
  }

  public NodeStatus getStatus(int nodeId) {
    return health.getStatus(nodeId);
  }

  /** Returns whether the broker reports that added load delays it. Release 0.3.0 never does. */
  public boolean isOverloaded(int nodeId) {
    Wire.NodeReport report = findReport(nodeId);
    return report != null && report.getCountersOrDefault(BrokerAgent.IS_OVERLOADED, 0) > 0;
  }

  /** Returns whether the node's replicas cannot append, although they may still be in sync. */
  public boolean isDiskFull(int nodeId) {
    return getStatus(nodeId).reason() == NodeStatus.Reason.DISK_FULL;
  }

  /** Returns the worst availability among the broker's replicas. */
  public Wire.ObjectAvailability getObjectAvailability(int nodeId) {
    if (lacksBucket(nodeId)) {
      return Wire.ObjectAvailability.OBJECTS_UNAVAILABLE;
    }
    Wire.NodeReport report = findReport(nodeId);
    return report != null && report.getCountersOrDefault(BucketState.UNVERIFIED_COUNTER_NAME, 0) > 0
        ? Wire.ObjectAvailability.OBJECTS_UNVERIFIED
        : Wire.ObjectAvailability.OBJECTS_READABLE;
  }

  /** Returns whether the broker finds no owner record in its region's bucket. */
  public boolean lacksBucket(int nodeId) {
    Wire.NodeReport report = findReport(nodeId);
    return report != null
        && report.getCountersOrDefault(BucketState.COUNTER_NAME, 0)
            >= BucketState.UNCLAIMED.ordinal();
  }

  public boolean hasHealthyBucket(int nodeId) {
    Wire.NodeReport report = findReport(nodeId);
    return report != null
        && report.getCountersOrDefault(BucketState.COUNTER_NAME, 0)
            == BucketState.HEALTHY.ordinal();
  }

  /** Returns whether the node may be chosen as the target of a move. */
  public boolean canReceiveReplicas(int nodeId) {
    return isUp(nodeId) && !getStatus(nodeId).isDegraded();
  }

  /** Returns whether brokers of the two other regions reach each other through {@code region}. */
  public boolean isRelay(String region) {
    return reports.values().stream()
        .filter(received ->
            !received.sender().region().equals(region)
                && findReport(received.sender().nodeId()) != null)
        .flatMap(received -> received.report().getLinksList().stream())
        .anyMatch(link -> link.getRelayedPeerCount() > 0 && !link.getRegion().equals(region));
  }

  /** Returns whether the node is reachable and has finished starting. */
  public boolean isUp(int nodeId) {
    Wire.NodeReport report = findReport(nodeId);
    return report != null && report.getIsServing();
  }

  /**
   * Returns whether the node has crashed or hangs, as opposed to being cut off with its region: no
   * node has had a session with it for a while, and another node of its region is reporting.
   */
  public boolean isDead(Node node) {
    long seenNanos = lastSeenNanos.getOrDefault(node.nodeId(), startNanos);
    return !isReachable(node.nodeId())
        && loop.nanoTime() - seenNanos > DEAD_AFTER_NANOS
        && reports.values().stream()
            .map(Received::sender)
            .anyMatch(sender ->
                sender.region().equals(node.region()) && findReport(sender.nodeId()) != null);
  }

  /** Returns this controller or the connected peer with {@code nodeId}, or null. */
  public @Nullable NodeInfo findProcess(int nodeId) {
    return nodeId == transport.getLocalNode().nodeId()
        ? transport.getLocalNode()
        : transport.getPeer(nodeId);
  }
}
