package io.stretchlog.transport;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * A network of regions beneath the production session code. By default the round trip is 0.5 ms
 * inside a region and 30 ms between regions, with 5% jitter, no loss and no bandwidth cap. Cuts are
 * silent: as with TCP, bytes wait and arrive after the heal if the connection is still open.
 *
 * <pre>{@code
 * SimulatedScheduler scheduler = new SimulatedScheduler(seed);
 * SimulatedNetwork network = new SimulatedNetwork(scheduler);
 * SimulatedNode node = network.startNode(1, "a", diskId);
 * node.getTransport().declarePeer(SimulatedNetwork.getAddress(2, "b"));
 * }</pre>
 */
public final class SimulatedNetwork {
  private static final long LOCAL_LATENCY_NANOS = 250_000;
  private static final long WAN_LATENCY_NANOS = 15_000_000;

  private record Direction(String fromRegion, String toRegion) {}

  private final SimulatedScheduler scheduler;
  private final RandomGenerator random;
  private final Map<Direction, SimulatedLink> links = new HashMap<>();
  private final Map<String, SimulatedNode> nodesByHost = new TreeMap<>();
  private final Set<String> isolatedRegions = new LinkedHashSet<>();
  private final Set<Integer> isolatedNodeIds = new LinkedHashSet<>();
  private final Map<Integer, Double> lossProbabilitiesByNode = new HashMap<>();
  private SessionOptions options = SessionOptions.DEFAULT;
  private long windowBytes = 512 << 10;
  private String clusterId = "simulated";
  private Release release = Release.CURRENT;
  private int featureLevel = FeatureLevel.MAX_SUPPORTED;

  public SimulatedNetwork(SimulatedScheduler scheduler) {
    this.scheduler = scheduler;
    random = new SplittableRandom(scheduler.getRandom().nextLong());
  }

  /** Returns the address at which {@link #startNode(int, String, long)} starts a node. */
  public static PeerAddress getAddress(int nodeId, String region) {
    return new PeerAddress(nodeId, region, "node-" + nodeId, 9093);
  }

  /** Starts a process with a new loop and a new incarnation. Also restarts a killed node. */
  public SimulatedNode startNode(int nodeId, String region, long diskId) {
    return startNode(scheduler.createLoop(), getAddress(nodeId, region), diskId);
  }

  /** Starts a transport on an existing loop, for a process that reads its disk id first. */
  public SimulatedNode startNode(SimulatedLoop loop, PeerAddress address, long diskId) {
    SimulatedNode previous = nodesByHost.get(address.host());
    if (previous != null && previous.isAlive()) {
      throw new IllegalStateException("a process is still running at " + address);
    }
    SimulatedNode node =
        new SimulatedNode(this, loop, new NodeInfo(address, diskId, random.nextLong()));
    node.getTransport().raiseFeatureLevel(featureLevel);
    nodesByHost.put(address.host(), node);
    return node;
  }

  /** Sets the feature level at which nodes start from now on; by default the highest. */
  public void setFeatureLevel(int featureLevel) {
    this.featureLevel = featureLevel;
  }

  public int getFeatureLevel() {
    return featureLevel;
  }

  /** Sets the release that the nodes started from now on report. */
  public void setRelease(Release release) {
    this.release = release;
  }

  Release getRelease() {
    return release;
  }

  /** Sets the options of the nodes started from now on. */
  public void setOptions(SessionOptions options) {
    this.options = options;
  }

  /** Sets the cluster id of the nodes started from now on. */
  public void setClusterId(String clusterId) {
    this.clusterId = clusterId;
  }

  /** Sets the round trip between two regions, or inside one, with 5% jitter. */
  public void setRoundTripMillis(String firstRegion, String secondRegion, double millis) {
    for (SimulatedLink link : getBothDirections(firstRegion, secondRegion)) {
      link.latencyNanos = (long) (millis * 500_000);
      link.jitterNanos = link.latencyNanos / 20;
    }
  }

  /** Sets the largest random delay added in each direction. */
  public void setJitterMillis(String firstRegion, String secondRegion, double millis) {
    getBothDirections(firstRegion, secondRegion)
        .forEach(link -> link.jitterNanos = (long) (millis * 1_000_000));
  }

  /** Caps each direction, with one queue for all its connections; 0 removes the cap. */
  public void setBytesPerSecond(String firstRegion, String secondRegion, long bytesPerSecond) {
    getBothDirections(firstRegion, secondRegion)
        .forEach(link -> link.bytesPerSecond = bytesPerSecond);
  }

  /** Sets the bytes that a connection may have on its path. The rest wait at the sender. */
  public void setWindowBytes(long windowBytes) {
    this.windowBytes = windowBytes;
  }

  long getWindowBytes() {
    return windowBytes;
  }

  /** Makes that share of segments, below 100%, wait for a TCP retransmission timeout. */
  public void setLossPercent(String firstRegion, String secondRegion, double percent) {
    getBothDirections(firstRegion, secondRegion)
        .forEach(link -> link.lossProbability = percent / 100);
  }

  /** Like {@link #setLossPercent}, for everything that one node sends or receives. */
  public void setNodeLossPercent(int nodeId, double percent) {
    lossProbabilitiesByNode.put(nodeId, percent / 100);
  }

  /** Cuts the link between two regions. Sessions return through a third region if they can. */
  public void cut(String firstRegion, String secondRegion) {
    getBothDirections(firstRegion, secondRegion).forEach(link -> link.cut = true);
  }

  public void cutOneWay(String fromRegion, String toRegion) {
    getLink(fromRegion, toRegion).cut = true;
  }

  /** Cuts a region off from all others. */
  public void isolateRegion(String region) {
    isolatedRegions.add(region);
  }

  /** Cuts a node off from all others, also across its restarts. */
  public void isolateNode(int nodeId) {
    isolatedNodeIds.add(nodeId);
  }

  /** Removes all cuts and isolations. */
  public void heal() {
    links.values().forEach(link -> link.cut = false);
    isolatedRegions.clear();
    isolatedNodeIds.clear();
  }

  /** Resets the current connections between two nodes; bytes in flight are lost. */
  public void resetConnections(int firstNodeId, int secondNodeId) {
    findConnections(firstNodeId, secondNodeId).forEach(SimulatedConnection::reset);
  }

  /** Silences the current connection of one channel for good, while heartbeats continue. */
  public void stallChannel(int firstNodeId, int secondNodeId, Channel channel) {
    findConnections(firstNodeId, secondNodeId).stream()
        .filter(connection -> connection.getKind().name().equals(channel.name()))
        .forEach(SimulatedConnection::stall);
  }

  /** Returns the bytes sent from one region to another, heartbeats and framing included. */
  public long getCarriedBytes(String fromRegion, String toRegion) {
    return getLink(fromRegion, toRegion).carriedBytes;
  }

  SimulatedScheduler getScheduler() {
    return scheduler;
  }

  RandomGenerator getRandom() {
    return random;
  }

  SessionOptions getOptions() {
    return options;
  }

  String getClusterId() {
    return clusterId;
  }

  SimulatedNode findNode(PeerAddress address) {
    return nodesByHost.get(address.host());
  }

  SimulatedLink getLink(String fromRegion, String toRegion) {
    return links.computeIfAbsent(
        new Direction(fromRegion, toRegion),
        key ->
            new SimulatedLink(
                fromRegion.equals(toRegion) ? LOCAL_LATENCY_NANOS : WAN_LATENCY_NANOS));
  }

  double getLossProbability(PeerAddress from, PeerAddress to) {
    return Math.max(
        lossProbabilitiesByNode.getOrDefault(from.nodeId(), 0.0),
        lossProbabilitiesByNode.getOrDefault(to.nodeId(), 0.0));
  }

  boolean isIsolated(PeerAddress from, PeerAddress to) {
    if (isolatedNodeIds.isEmpty() && isolatedRegions.isEmpty()) {
      return false;
    }
    return isolatedNodeIds.contains(from.nodeId())
        || isolatedNodeIds.contains(to.nodeId())
        || (!from.region().equals(to.region())
            && (isolatedRegions.contains(from.region()) || isolatedRegions.contains(to.region())));
  }

  private List<SimulatedLink> getBothDirections(String firstRegion, String secondRegion) {
    return List.of(getLink(firstRegion, secondRegion), getLink(secondRegion, firstRegion));
  }

  private List<SimulatedConnection> findConnections(int firstNodeId, int secondNodeId) {
    return nodesByHost.values().stream()
        .flatMap(node -> node.connections.stream())
        .filter(connection -> connection.isBetween(firstNodeId, secondNodeId))
        .distinct()
        .toList();
  }
}
