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
import java.util.function.Consumer;

/**
 * Gathers fresh replication state from every member of some groups, and sends commands to their
 * leaders.
 */
public final class Prober {
  private static final long TIMEOUT_MILLIS = 2_500;
  private static final long RETRY_DELAY_MILLIS = 150;
  private static final int MAX_RETRY_COUNT = 2;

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
    new Probe(image, callback).runAttempt(partitions, extraNodeIds, MAX_RETRY_COUNT);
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

  private final class Probe {
    private final MetadataImage image;
    private final Consumer<Evidence> callback;
    private final Evidence evidence = new Evidence();
    private int outstandingCount;

    Probe(MetadataImage image, Consumer<Evidence> callback) {
      this.image = image;
      this.callback = callback;
    }

    void runAttempt(
        Collection<Partition> partitions,
        Collection<Integer> extraNodeIds,
        int remainingRetryCount) {
      SortedMap<Integer, Set<Long>> groupIdsByNodeId = new TreeMap<>();
      extraNodeIds.forEach(nodeId -> groupIdsByNodeId.put(nodeId, new LinkedHashSet<>()));
      for (Partition partition : partitions) {
        evidence.discardAnswers(partition.groupId());
        partition
            .getMembers()
            .forEach(member ->
                groupIdsByNodeId
                    .computeIfAbsent(member.nodeId(), unused -> new LinkedHashSet<>())
                    .add(partition.groupId()));
      }
      outstandingCount = groupIdsByNodeId.size() + 1;
      Runnable countDown =
          () -> {
            if (--outstandingCount == 0) {
              finishAttempt(partitions, remainingRetryCount);
            }
          };
      groupIdsByNodeId.forEach((nodeId, groupIds) ->
          rpc.call(
              nodeId,
              Wire.AgentRequest.newBuilder().addAllProbeGroupIds(groupIds).build(),
              TIMEOUT_MILLIS,
              response -> {
                evidence.addResponse(image.getNode(nodeId), response);
                countDown.run();
              },
              failure -> countDown.run()));
      loop.execute(countDown);
    }

    /**
     * Among hundreds of groups, some are always in a leadership transfer; those are asked again.
     */
    private void finishAttempt(Collection<Partition> partitions, int remainingRetryCount) {
      List<Partition> inconclusive =
          remainingRetryCount == 0
              ? List.of()
              : partitions.stream().filter(this::isInconclusive).toList();
      if (inconclusive.isEmpty()) {
        callback.accept(evidence);
      } else {
        loop.scheduleMillis(
            RETRY_DELAY_MILLIS, () -> runAttempt(inconclusive, List.of(), remainingRetryCount - 1));
      }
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
