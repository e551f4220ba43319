package io.stretchlog.controller.gate;

import io.stretchlog.agent.LoopbackRpc;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.EventLoop;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Gathers fresh replication state from every member of some groups, and sends commands to their
 * leaders.
 */
public final class Prober {
  private static final long TIMEOUT_MILLIS = 2_500;
  private static final long RETRY_DELAY_MILLIS = 150;
  private static final int MAX_RETRY_COUNT = 2;

  /** Exceeds the time for which a leader waits for a follower that is behind. */
  private static final long MAX_ANSWER_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private final EventLoop loop;
  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc;

  public Prober(EventLoop loop, LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc) {
    this.loop = loop;
    this.rpc = rpc;
  }

  /**
   * Probes the members of {@code partitions} and the nodes {@code extraNodeIds}. The callback runs
   * in a later task.
   */
  public void probeGroups(
      MetadataImage image,
      Collection<Partition> partitions,
      Collection<Integer> extraNodeIds,
      Consumer<Evidence> callback) {
    new Probe(image, partitions, extraNodeIds, callback).start();
  }

  /** Sends commands to a node. Passes the reasons for those that were not executed, by group id. */
  public void sendCommands(
      int nodeId, List<Wire.GroupCommand> commands, Consumer<Map<Long, String>> callback) {
    rpc.call(
        nodeId,
        Wire.AgentRequest.newBuilder().addAllCommands(commands).build(),
        TIMEOUT_MILLIS,
        response -> callback.accept(response.getRefusalsMap()),
        failure -> {
          Map<Long, String> refusals = new TreeMap<>();
          commands.forEach(command ->
              refusals.put(
                  command.getGroupId(), "node " + nodeId + " did not answer (" + failure + ")"));
          callback.accept(refusals);
        });
  }

  private static SortedMap<Integer, Set<Long>> indexGroupsByNode(Collection<Partition> partitions) {
    SortedMap<Integer, Set<Long>> groupIdsByNodeId = new TreeMap<>();
    for (Partition partition : partitions) {
      for (ReplicaId member : partition.getMembers()) {
        groupIdsByNodeId
            .computeIfAbsent(member.nodeId(), _ -> new LinkedHashSet<>())
            .add(partition.groupId());
      }
    }
    return groupIdsByNodeId;
  }

  private final class Probe {
    private final MetadataImage image;
    private final Consumer<Evidence> callback;
    private final Evidence evidence = new Evidence();
    private final Collection<Partition> partitions;
    private final SortedMap<Integer, Set<Long>> allGroupIdsByNodeId;

    /** By node, when the oldest of its answers in the evidence arrived. */
    private final Map<Integer, Long> answerNanosByNodeId = new TreeMap<>();

    private int remainingRetryCount = MAX_RETRY_COUNT;

    Probe(
        MetadataImage image,
        Collection<Partition> partitions,
        Collection<Integer> extraNodeIds,
        Consumer<Evidence> callback) {
      this.image = image;
      this.partitions = partitions;
      this.callback = callback;
      allGroupIdsByNodeId = indexGroupsByNode(partitions);
      extraNodeIds.forEach(nodeId -> allGroupIdsByNodeId.putIfAbsent(nodeId, Set.of()));
    }

    void start() {
      askNodes(allGroupIdsByNodeId, this::retryInconclusiveGroups);
    }

    /** A node that does not answer loses its earlier answers. */
    private void askNodes(SortedMap<Integer, Set<Long>> groupIdsByNodeId, Runnable onComplete) {
      AtomicInteger outstandingCount = new AtomicInteger(groupIdsByNodeId.size() + 1);
      Runnable countDown =
          () -> {
            if (outstandingCount.decrementAndGet() == 0) {
              onComplete.run();
            }
          };
      groupIdsByNodeId.forEach((nodeId, groupIds) ->
          rpc.call(
              nodeId,
              Wire.AgentRequest.newBuilder().addAllProbeGroupIds(groupIds).build(),
              TIMEOUT_MILLIS,
              response -> {
                evidence.addResponse(image.getNode(nodeId), response);
                answerNanosByNodeId.putIfAbsent(nodeId, loop.nanoTime());
                countDown.run();
              },
              failure -> {
                discardNode(nodeId);
                countDown.run();
              }));
      loop.execute(countDown);
    }

    private void discardNode(int nodeId) {
      answerNanosByNodeId.remove(nodeId);
      evidence.discardResponse(nodeId, allGroupIdsByNodeId.getOrDefault(nodeId, Set.of()));
    }

    /**
     * Among hundreds of groups, some are always in a leadership transfer; those are asked again.
     */
    private void retryInconclusiveGroups() {
      List<Partition> inconclusive =
          remainingRetryCount-- == 0
              ? List.of()
              : partitions.stream().filter(this::isInconclusive).toList();
      if (inconclusive.isEmpty()) {
        refreshOldAnswers();
        return;
      }
      inconclusive.forEach(partition -> evidence.discardAnswers(partition.groupId()));
      SortedMap<Integer, Set<Long>> groupIdsByNodeId = indexGroupsByNode(inconclusive);
      groupIdsByNodeId.keySet().retainAll(answerNanosByNodeId.keySet());
      loop.scheduleMillis(
          RETRY_DELAY_MILLIS, () -> askNodes(groupIdsByNodeId, this::retryInconclusiveGroups));
    }

    /**
     * A slow or hung node, which the decision may not need, must not age the others' answers. The
     * refresh repeats only if a further node fails in it, so it ends however slow the nodes are.
     */
    private void refreshOldAnswers() {
      SortedMap<Integer, Set<Long>> groupIdsByNodeId = new TreeMap<>(allGroupIdsByNodeId);
      long nowNanos = loop.nanoTime();
      groupIdsByNodeId
          .keySet()
          .removeIf(nodeId ->
              nowNanos - answerNanosByNodeId.getOrDefault(nodeId, nowNanos)
                  <= MAX_ANSWER_AGE_NANOS);
      if (groupIdsByNodeId.isEmpty()) {
        callback.accept(evidence);
        return;
      }
      int answerCount = answerNanosByNodeId.size();
      groupIdsByNodeId.keySet().forEach(this::discardNode);
      askNodes(
          groupIdsByNodeId,
          () -> {
            if (answerNanosByNodeId.size() < answerCount) {
              refreshOldAnswers();
            } else {
              callback.accept(evidence);
            }
          });
    }

    private boolean isInconclusive(Partition partition) {
      List<ReplicaId> answered =
          evidence.getAnswers(partition.groupId()).stream().map(Evidence.Answer::replica).toList();
      GroupView view = evidence.findView(partition.groupId());
      return view == null
          ? answered.size() > 1
          : view.voters().stream()
              .anyMatch(voter -> answered.contains(voter) && !view.isInSync(voter));
    }
  }
}
