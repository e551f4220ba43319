package io.stretchlog.kafka;

import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataListener;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.PeerAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Metadata that changes at once, without consensus. Brokers 1 to 3 are in region a, 11 in b and 21
 * in c. Used on the event loop.
 */
final class FakeController implements MetadataSource, ControllerClient {
  private final List<MetadataListener> listeners = new ArrayList<>();
  private final ArrayDeque<MetadataDelta> unpublishedDeltas = new ArrayDeque<>();
  private MetadataImage image =
      MetadataImage.EMPTY.apply(
          new MetadataDelta.Builder(MetadataImage.EMPTY)
              .setFeatureLevel(FeatureLevel.MAX_SUPPORTED)
              .build());
  private MetadataImage brokerImage = image;

  /** Whether changes reach the broker's image only by {@link #refreshMetadata}. */
  boolean isBrokerBehind;

  boolean failsRefresh;

  final List<Wire.AuditEvent> events = new ArrayList<>();
  CompletableFuture<Void> eventDurability = CompletableFuture.completedFuture(null);

  boolean holdsRefreshes;
  final List<Consumer<ControllerResult>> heldRefreshes = new ArrayList<>();

  /** Runs once, just before the next change of settings arrives. */
  Runnable concurrentChange = () -> {};

  /** The result of a change of settings, which is stored all the same. */
  volatile ControllerResult settingsConfirmation = ControllerResult.SUCCESS;

  volatile ReplicaSyncState syncState;

  private final List<Runnable> leaseListeners = new ArrayList<>();
  private volatile boolean holdsLease = true;

  FakeController() {
    Map.of(1, "a", 2, "a", 3, "a", 11, "b", 21, "c")
        .forEach(
            (nodeId, region) -> putBroker(nodeId, region, "broker" + nodeId + ".invalid", 9092));
  }

  void putBroker(int nodeId, String region, String host, int clientPort) {
    PeerAddress address = new PeerAddress(nodeId, region, host, 1);
    applyChange(delta ->
        delta.putNode(
            new Node(
                Node.Role.BROKER, address, host, clientPort, nodeId, nodeId, Node.State.ACTIVE)));
  }

  void applyChange(Consumer<MetadataDelta.Builder> change) {
    MetadataDelta.Builder builder = new MetadataDelta.Builder(image);
    change.accept(builder);
    MetadataDelta delta = builder.build();
    image = image.apply(delta);
    unpublishedDeltas.add(delta);
    if (!isBrokerBehind) {
      publishDeltas();
    }
  }

  private void publishDeltas() {
    while (!unpublishedDeltas.isEmpty()) {
      MetadataDelta delta = unpublishedDeltas.remove();
      MetadataImage previous = brokerImage;
      brokerImage = brokerImage.apply(delta);
      listeners.forEach(listener -> listener.onImageChanged(previous, brokerImage, delta));
    }
  }

  @Override
  public ControllerClient onBehalfOf(Actor actor) {
    return this;
  }

  @Override
  public void awaitDurableEvents(Runnable task) {
    eventDurability.thenRun(task);
  }

  @Override
  public void recordEvent(Wire.AuditEvent.Builder event) {
    events.add(event.build());
  }

  @Override
  public void refreshMetadata(long timeoutMillis, Consumer<ControllerResult> callback) {
    if (holdsRefreshes) {
      heldRefreshes.add(callback);
    } else if (failsRefresh) {
      callback.accept(new ControllerResult(ControllerError.UNAVAILABLE, "no controller leader"));
    } else {
      publishDeltas();
      callback.accept(ControllerResult.SUCCESS);
    }
  }

  private void putTopic(Topic topic, int totalCount, List<List<Integer>> assignments) {
    applyChange(delta -> {
      List<Long> groupIds = new ArrayList<>(topic.groupIds());
      for (int index = groupIds.size(); index < totalCount; index++) {
        List<Integer> nodeIds = assignments.isEmpty() ? List.of(1, 11, 21) : assignments.get(index);
        List<ReplicaId> replicas =
            nodeIds.stream().map(id -> image.getNode(id).toReplicaId(0)).toList();
        groupIds.add(delta.allocateGroupId());
        delta.putPartition(
            Partition.create(groupIds.getLast(), topic.id(), index, replicas, nodeIds.getFirst()));
      }
      delta.putTopic(new Topic(topic.id(), topic.name(), groupIds, topic.config()));
    });
  }

  private static void runRequest(
      Consumer<ControllerResult> callback, boolean validateOnly, Supplier<Runnable> validation) {
    try {
      Runnable change = validation.get();
      if (!validateOnly) {
        change.run();
      }
    } catch (IllegalArgumentException e) {
      callback.accept(new ControllerResult(ControllerError.INVALID_CONFIG, e.getMessage()));
      return;
    }
    callback.accept(ControllerResult.SUCCESS);
  }

  @Override
  public MetadataImage getImage() {
    return brokerImage;
  }

  @Override
  public ReplicaSyncState getReplicaSyncState() {
    return syncState;
  }

  @Override
  public boolean holdsLease() {
    return holdsLease;
  }

  void setHoldsLease(boolean isHeld) {
    holdsLease = isHeld;
    leaseListeners.forEach(Runnable::run);
  }

  @Override
  public void addLeaseListener(Runnable listener) {
    leaseListeners.add(listener);
  }

  @Override
  public void addListener(MetadataListener listener) {
    listeners.add(listener);
  }

  @Override
  public void createTopic(
      io.stretchlog.metadata.NewTopic topic,
      boolean validateOnly,
      Consumer<ControllerResult> callback) {
    if (image.findTopic(topic.name()) != null) {
      callback.accept(new ControllerResult(ControllerError.TOPIC_ALREADY_EXISTS, "exists"));
      return;
    }
    int count = Math.max(1, Math.max(topic.partitionCount(), topic.assignments().size()));
    runRequest(
        callback,
        validateOnly,
        () -> {
          Topic empty =
              new Topic(
                  UUID.randomUUID(), topic.name(), List.of(), TopicConfig.parse(topic.configs()));
          return () -> putTopic(empty, count, topic.assignments());
        });
  }

  @Override
  public void deleteTopic(UUID topicId, Consumer<ControllerResult> callback) {
    runRequest(callback, false, () -> () -> applyChange(delta -> delta.removeTopic(topicId)));
  }

  @Override
  public void createPartitions(
      String topic,
      int totalCount,
      List<List<Integer>> assignments,
      boolean validateOnly,
      Consumer<ControllerResult> callback) {
    runRequest(
        callback,
        validateOnly,
        () -> () -> putTopic(image.findTopic(topic), totalCount, List.of()));
  }

  @Override
  public void alterTopicConfig(
      String name,
      Map<String, String> updates,
      List<String> removals,
      Map<String, String> expectedValues,
      boolean replaceAll,
      boolean validateOnly,
      Consumer<ControllerResult> callback) {
    Runnable change = concurrentChange;
    concurrentChange = () -> {};
    change.run();
    Topic topic = image.findTopic(name);
    if (!topic.config().hasValues(expectedValues)) {
      callback.accept(new ControllerResult(ControllerError.CONFLICT, "a setting has changed"));
      return;
    }
    Map<String, String> settings =
        new TreeMap<>(replaceAll ? Map.of() : topic.config().overrides());
    removals.forEach(settings::remove);
    settings.putAll(updates);
    runRequest(
        callback,
        validateOnly,
        () -> {
          Topic changed =
              new Topic(topic.id(), name, topic.groupIds(), TopicConfig.parse(settings));
          return () -> applyChange(delta -> delta.putTopic(changed));
        });
  }

  @Override
  public void updateSettings(
      Map<String, String> updates, List<String> removals, Consumer<ControllerResult> callback) {
    applyChange(delta -> {
      updates.forEach(delta::putSetting);
      removals.forEach(delta::removeSetting);
    });
    callback.accept(settingsConfirmation);
  }

  @Override
  public void reassignPartition(
      String topic,
      int partitionIndex,
      List<Integer> brokerIds,
      Consumer<ControllerResult> callback) {
    Partition partition = image.getPartition(image.findTopic(topic).getGroupId(partitionIndex));
    Move move =
        brokerIds.isEmpty()
            ? null
            : new Move(
                partition.findReplicaInRegion("a"),
                brokerIds.stream()
                    .map(image::getNode)
                    .filter(node -> node.region().equals("a"))
                    .findFirst()
                    .orElseThrow()
                    .toReplicaId(1),
                Move.Phase.COPYING);
    int leaderId =
        brokerIds.isEmpty()
            ? partition.preferredLeaderNodeId()
            : partition.findReplicaInRegion(image.getNode(brokerIds.getFirst()).region()).nodeId();
    applyChange(
        delta -> delta.putPartition(partition.withMove(move).withPreferredLeader(leaderId)));
    callback.accept(ControllerResult.SUCCESS);
  }

  @Override
  public void electPreferredLeader(
      String topic, int partitionIndex, Consumer<ControllerResult> callback) {
    callback.accept(
        new ControllerResult(ControllerError.ELECTION_NOT_NEEDED, "already the leader"));
  }
}
