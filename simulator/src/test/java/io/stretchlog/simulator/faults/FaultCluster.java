package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.partition.PartitionHost;
import io.stretchlog.simulator.SimulatedAdmin;
import io.stretchlog.simulator.SimulatedCluster;
import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;

/**
 * A {@link SimulatedCluster} that reports every step, and restarts each stopped node unless its
 * {@link ClusterNode#stopCount} is positive.
 */
final class FaultCluster {
  private static final long RESTART_POLL_MILLIS = 100;

  final SimulatedScheduler scheduler;
  final SimulatedNetwork network;
  final RandomGenerator random;
  final ClusterOptions options;
  final Trace trace;
  final List<ClusterNode> nodes = new ArrayList<>();
  final List<ClusterNode> brokers = new ArrayList<>();
  final List<ClusterNode> controllers = new ArrayList<>();

  private final long seed;
  private final SimulatedCluster base;
  private final Map<SimulatedLoop, ClusterNode> nodesByLoop = new IdentityHashMap<>();
  private final List<Consumer<ClusterNode>> stepListeners = new ArrayList<>();
  private final List<Runnable> imageListeners = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private MetadataImage image = MetadataImage.EMPTY;

  FaultCluster(long seed, ClusterOptions options, boolean isTracePrinted) {
    this.seed = seed;
    this.options = options;
    base = new SimulatedCluster(seed, options.brokersPerRegion());
    base.hasKafkaLayer = true;
    base.tuning = options.applyTo(base.tuning);
    base.replicationOptions = options.createReplicationOptions();
    base.backfillConfig = options.createBackfillConfig();
    base.maxIoNanos = nodeId -> getNode(nodeId).maxIoNanos;
    base.fatalErrorHandler = (nodeId, error) -> getNode(nodeId).handleFailure(error);
    scheduler = base.scheduler;
    network = base.network;
    random = scheduler.getRandom();
    trace = new Trace(scheduler, isTracePrinted);
    SimulatedCluster.CONTROLLER_IDS.forEach(
        nodeId -> controllers.add(new ClusterNode(this, base, nodeId)));
    for (int nodeId = 1; nodeId <= options.brokersPerRegion() * REGIONS.size(); nodeId++) {
      brokers.add(new ClusterNode(this, base, nodeId));
    }
    nodes.addAll(controllers);
    nodes.addAll(brokers);
    scheduler.setAfterStep(this::notifyStepListeners);
  }

  /** Gives each later start of a broker from 0 to 3 replica loops and from 0 to 3 client loops. */
  void drawLoopCounts() {
    RandomGenerator counts = new SplittableRandom(seed);
    base.replicaLoopCounts = () -> counts.nextInt(4);
    base.clientLoopCounts = () -> counts.nextInt(4);
  }

  /** Gives each later start of a broker {@code loopCount} client loops. */
  void setClientLoopCount(int loopCount) {
    base.clientLoopCounts = () -> loopCount;
  }

  /** Starts all nodes, and runs until every broker serves and knows the offsets topic. */
  void start() {
    restartStoppedNodes();
    waitUntil(
        "all brokers serve",
        15_000,
        () -> brokers.stream().allMatch(ClusterNode::isServingClients));
    waitForTopic(Topic.CONSUMER_OFFSETS);
  }

  /** Sets round trips of 20, 30 and 40 ms without loss or a bandwidth cap. Cuts remain. */
  void resetLinks() {
    for (int first = 0; first < REGIONS.size(); first++) {
      for (int second = first + 1; second < REGIONS.size(); second++) {
        network.setRoundTripMillis(
            REGIONS.get(first), REGIONS.get(second), 10 + 10 * (first + second));
        network.setLossPercent(REGIONS.get(first), REGIONS.get(second), 0);
        network.setBytesPerSecond(REGIONS.get(first), REGIONS.get(second), 0);
      }
    }
  }

  /** Calls {@code listener} after each task of a node's core or replica loops. */
  void addStepListener(Consumer<ClusterNode> listener) {
    stepListeners.add(listener);
  }

  /** Calls {@code listener} when {@link #getImage} has changed. */
  void addImageListener(Runnable listener) {
    imageListeners.add(listener);
  }

  /** Ends the checks of steps and images. */
  void removeListeners() {
    stepListeners.clear();
    imageListeners.clear();
  }

  /** Calls the owner of {@code groupId} on a serving broker, and runs until it has answered. */
  <T> T callBroker(
      ClusterNode broker, long groupId, BiConsumer<PartitionHost, Consumer<T>> request) {
    List<T> responses = new ArrayList<>();
    request.accept(broker.getProcess().getPartitions(groupId), responses::add);
    scheduler.runUntil(() -> !responses.isEmpty(), 15_000);
    return responses.getFirst();
  }

  /** Returns the newest metadata that any controller has applied. */
  MetadataImage getImage() {
    return image;
  }

  ClusterNode getNode(int nodeId) {
    return nodeId <= brokers.size()
        ? brokers.get(nodeId - 1)
        : controllers.get(SimulatedCluster.CONTROLLER_IDS.indexOf(nodeId));
  }

  /** Records {@code kind} with the suffix "-during-gap" if a running replica has a gap. */
  void recordIfGapOpen(String kind, long groupId) {
    if (brokers.stream()
        .anyMatch(
            node -> node.findRaftNode(groupId) != null && node.getProcess().hasGaps(groupId))) {
      trace.recordEvent(kind + "-during-gap", groupId);
    }
  }

  SimulatedClient createClient(
      SimulatedClient.Library library, String region, int requestTimeoutMillis) {
    clients.add(
        new SimulatedClient(base, library, region, clients.size() + 1, requestTimeoutMillis));
    return clients.getLast();
  }

  void closeClients() {
    clients.forEach(SimulatedClient::close);
  }

  TopicPartition getTopicPartition(long groupId) {
    Partition partition = image.getPartition(groupId);
    return new TopicPartition(
        image.getTopic(partition.topicId()).name(), partition.partitionIndex());
  }

  ClusterNode getReplicaNode(long groupId, String region) {
    return getNode(image.getPartition(groupId).findReplicaInRegion(region).nodeId());
  }

  List<ClusterNode> listNodes(String region) {
    return nodes.stream().filter(node -> node.region.equals(region)).toList();
  }

  /** Returns the running node that leads {@code groupId} in the highest term, or null. */
  ClusterNode findLeader(long groupId) {
    return nodes.stream()
        .filter(node ->
            node.findRaftNode(groupId) != null && node.findRaftNode(groupId).isLeaderReady())
        .max(Comparator.comparingLong(node -> node.findRaftNode(groupId).getTerm()))
        .orElse(null);
  }

  /**
   * Returns a random broker of {@code region} that serves clients, or null. A draining one is the
   * last resort.
   */
  ClusterNode chooseGateway(String region) {
    List<ClusterNode> serving =
        brokers.stream()
            .filter(broker -> broker.region.equals(region) && broker.isServingClients())
            .toList();
    List<ClusterNode> preferred =
        serving.stream()
            .filter(broker -> !broker.getProcess().broker().getAgent().isDraining())
            .toList();
    return serving.isEmpty() ? null : chooseRandom(preferred.isEmpty() ? serving : preferred);
  }

  /** Returns a random node outside the region of {@code node}. */
  ClusterNode chooseRemoteNode(ClusterNode node) {
    return chooseRandom(nodes.stream().filter(other -> !other.region.equals(node.region)).toList());
  }

  <T> T chooseRandom(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  /**
   * Sends an admin request to the controller of {@code region}. A failure of it loses the response.
   */
  SimulatedAdmin getAdmin(String region) {
    return base.getAdmin(region);
  }

  void sendAdminRequest(
      String region, String method, String path, Object body, Consumer<ControllerResult> callback) {
    base.getAdmin(region)
        .send(
            method,
            path,
            body,
            response ->
                scheduler.scheduleMillis(
                    0,
                    () -> {
                      trace.recordEvent("admin-response", method, path, body, response.result());
                      callback.accept(response.result());
                    }));
  }

  /** Creates a topic, waits until every broker knows it, and returns its group ids. */
  List<Long> createTopic(NewTopic topic) {
    // A change of the controller leader fails the request with an unknown outcome.
    waitUntil(
        "topic " + topic.name() + " is created",
        15_000,
        () ->
            image.findTopic(topic.name()) != null
                || base.callController(
                        1, (client, callback) -> client.createTopic(topic, false, callback))
                    == ControllerError.NONE);
    waitForTopic(topic.name());
    return image.findTopic(topic.name()).groupIds();
  }

  private void waitForTopic(String name) {
    waitUntil(
        "every broker knows topic " + name,
        15_000,
        () ->
            brokers.stream()
                .allMatch(broker -> broker.getProcess().getImage().findTopic(name) != null));
  }

  /** Runs until {@code condition} holds, which is polled every 20 ms. */
  void waitUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    waitUntilResolved(
        Invariant.CONVERGENCE,
        timeoutMillis,
        () -> condition.getAsBoolean() ? null : "expected: " + description);
  }

  /** Runs until {@code problemFinder} returns null; after the timeout its text is the violation. */
  void waitUntilResolved(Invariant invariant, long timeoutMillis, Supplier<String> problemFinder) {
    long deadlineMillis = scheduler.getNowMillis() + timeoutMillis;
    for (String problem = problemFinder.get(); problem != null; problem = problemFinder.get()) {
      invariant.check(
          scheduler.getNowMillis() < deadlineMillis, "after %d ms: %s", timeoutMillis, problem);
      scheduler.runForMillis(20);
    }
  }

  /** Describes the Raft state of every open replica, for the diagnosis of a violation. */
  String describeReplicas() {
    StringBuilder text = new StringBuilder();
    image
        .streamGroups()
        .forEach(group -> {
          text.append(group).append('\n');
          for (ClusterNode node : nodes) {
            if (node.findRaftNode(group.groupId()) != null) {
              text.append(
                  "  %s hasGaps=%b %s%n"
                      .formatted(
                          node,
                          node.getProcess().hasGaps(group.groupId()),
                          node.getProcess().getGroups(group.groupId()).getStatus(group.groupId())));
            }
          }
        });
    return text.toString();
  }

  void registerLoop(SimulatedLoop loop, ClusterNode node) {
    nodesByLoop.put(loop, node);
    loop.addKillListener(() -> nodesByLoop.remove(loop));
  }

  private void restartStoppedNodes() {
    scheduler.scheduleMillis(RESTART_POLL_MILLIS, this::restartStoppedNodes);
    for (ClusterNode node : nodes) {
      if (!node.isRunning() && node.stopCount == 0) {
        node.start();
      }
    }
  }

  private void notifyStepListeners() {
    ClusterNode node = nodesByLoop.get(scheduler.getLastLoop());
    if (node == null) {
      return;
    }
    if (base.getImage() != image) {
      image = base.getImage();
      imageListeners.forEach(Runnable::run);
    }
    for (int i = 0; i < stepListeners.size(); i++) {
      stepListeners.get(i).accept(node);
    }
  }
}
