package io.stretchlog.controller.gate;

import io.stretchlog.admin.Blocker;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the reasons for which the gate waits, grouping the partitions that share one. */
public final class BlockerList {
  private static final int MAX_BLOCKER_COUNT = 20;
  private static final int MAX_NAMED_PARTITIONS = 10;

  private static final class Group {
    final List<String> partitions = new ArrayList<>();
    int nodeId;
    int partitionCount;
  }

  private final MetadataImage image;
  private final Map<String, Group> groupsByReason = new LinkedHashMap<>();

  public BlockerList(MetadataImage image) {
    this.image = image;
  }

  /** Returns {@code broker 4 (region b)}, or the same for a controller. */
  public static String formatNode(Node node) {
    return (node.isBroker() ? "broker " : "controller ")
        + node.nodeId()
        + " (region "
        + node.region()
        + ")";
  }

  /**
   * Adds the reason "the node, then {@code predicate}". {@code partition} is null if it concerns
   * none.
   */
  public void addNode(int nodeId, String predicate, @Nullable Partition partition) {
    add(formatNode(image.getNode(nodeId)) + " " + predicate, nodeId, partition);
  }

  /** Like {@link #addNode} for each of {@code partitions}, in constant time. */
  void addNodeForAll(int nodeId, String predicate, List<Partition> partitions) {
    addForAll(formatNode(image.getNode(nodeId)) + " " + predicate, nodeId, partitions);
  }

  public void add(String reason, int nodeId, @Nullable Partition partition) {
    addForAll(reason, nodeId, partition == null ? List.of() : List.of(partition));
  }

  private void addForAll(String reason, int nodeId, List<Partition> partitions) {
    Group group = groupsByReason.computeIfAbsent(reason, unused -> new Group());
    group.nodeId = nodeId;
    group.partitionCount += partitions.size();
    int namedCount = Math.min(partitions.size(), MAX_NAMED_PARTITIONS - group.partitions.size());
    for (Partition partition : partitions.subList(0, namedCount)) {
      group.partitions.add(image.formatName(partition));
    }
  }

  /**
   * Adds a blocker unless {@code evidence} has a confirmed leader of the partition; returns its
   * view.
   */
  public @Nullable GroupView requireView(Evidence evidence, Partition partition) {
    GroupView view = evidence.findView(partition.groupId());
    if (view == null) {
      add("no confirmed leader", Groups.NO_NODE, partition);
    }
    return view;
  }

  /** Adds a blocker for each of {@code members} that is not in sync; returns whether all are. */
  public boolean requireInSync(
      Evidence evidence, Partition partition, GroupView view, Collection<ReplicaId> members) {
    boolean areAllInSync = true;
    for (ReplicaId member : members) {
      if (!view.isInSync(member)) {
        areAllInSync = false;
        String predicate =
            image.isLost(member)
                ? "has lost its disk"
                : evidence.findResponse(member.nodeId()) == null
                    ? "did not answer the probe"
                    : "is not in sync";
        addNode(member.nodeId(), predicate, partition);
      }
    }
    return areAllInSync;
  }

  /**
   * Adds a blocker for each of {@code members} that cannot show that it can read its evicted
   * records; returns whether all can.
   *
   * @param reportedAvailability by node id, for a release whose answers omit it
   */
  public boolean requireReadableObjects(
      Evidence evidence,
      Partition partition,
      Collection<ReplicaId> members,
      IntFunction<Wire.ObjectAvailability> reportedAvailability) {
    if (!image.usesObjectStorage(partition)) {
      return true;
    }
    boolean areAllReadable = true;
    for (ReplicaId member : members) {
      Wire.ObjectAvailability availability =
          evidence.getAnswers(partition.groupId()).stream()
              .filter(answer -> answer.replica().equals(member))
              .map(answer -> answer.group().getObjects())
              .filter(objects -> objects != Wire.ObjectAvailability.OBJECTS_UNREPORTED)
              .findAny()
              .orElseGet(() -> reportedAvailability.apply(member.nodeId()));
      if (availability != Wire.ObjectAvailability.OBJECTS_READABLE) {
        areAllReadable = false;
        addNode(
            member.nodeId(),
            availability == Wire.ObjectAvailability.OBJECTS_UNAVAILABLE
                ? "cannot read its region's bucket"
                : "has not verified its region's bucket",
            partition);
      }
    }
    return areAllReadable;
  }

  public boolean isEmpty() {
    return groupsByReason.isEmpty();
  }

  public List<Blocker> toList() {
    return groupsByReason.entrySet().stream()
        .limit(MAX_BLOCKER_COUNT)
        .map(entry ->
            new Blocker(
                entry.getKey(),
                entry.getValue().nodeId,
                entry.getValue().partitionCount,
                List.copyOf(entry.getValue().partitions)))
        .toList();
  }

  /** Throws {@link ControllerError#BLOCKED} with the reasons, if there are any. */
  public void throwIfBlocked() {
    if (!isEmpty()) {
      throw new RequestException(
          ControllerError.BLOCKED,
          toList().stream().map(Blocker::describe).collect(Collectors.joining("; ")));
    }
  }
}
