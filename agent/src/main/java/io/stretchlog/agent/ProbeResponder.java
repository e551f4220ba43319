package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Executes group commands and collects fresh evidence, on the loop that owns the groups. */
final class ProbeResponder {
  /** How long followers have to acknowledge what is committed, and the bucket to answer. */
  private static final long CATCH_UP_TIMEOUT_MILLIS = 500;

  private static final long POLL_INTERVAL_MILLIS = 50;

  /** Sends the response when every step that was started has ended. */
  private static final class PendingResponse {
    private final Runnable sender;
    private int stepCount;

    PendingResponse(Runnable sender) {
      this.sender = sender;
    }

    /** Returns the action that ends the step. */
    Runnable startStep() {
      stepCount++;
      return () -> {
        if (--stepCount == 0) {
          sender.run();
        }
      };
    }
  }

  private final EventLoop loop;
  private final Groups groups;
  private final LongFunction<Wire.ObjectAvailability> objectCheck;

  ProbeResponder(EventLoop loop, Groups groups, LongFunction<Wire.ObjectAvailability> objectCheck) {
    this.objectCheck = objectCheck;
    this.loop = loop;
    this.groups = groups;
  }

  /** Passes a response that has only refusals and evidence. */
  void answerProbe(
      List<Wire.GroupCommand> commands,
      List<Long> groupIds,
      Consumer<Wire.AgentResponse> responder) {
    Wire.AgentResponse.Builder response = Wire.AgentResponse.newBuilder();
    PendingResponse pending = new PendingResponse(() -> responder.accept(response.build()));
    Runnable onCollected = pending.startStep();
    for (Wire.GroupCommand command : commands) {
      String refusal = executeCommand(command, pending);
      if (refusal != null) {
        response.putRefusals(command.getGroupId(), refusal);
      }
    }
    Map<Long, Long> requiredIndexes = new LinkedHashMap<>();
    for (long groupId : groupIds) {
      GroupStatus status = groups.getStatus(groupId);
      if (status != null) {
        requiredIndexes.put(groupId, status.commitIndex());
      }
    }
    collectEvidence(
        requiredIndexes, CATCH_UP_TIMEOUT_MILLIS / POLL_INTERVAL_MILLIS, response, onCollected);
  }

  private @Nullable String executeCommand(Wire.GroupCommand command, PendingResponse pending) {
    long groupId = command.getGroupId();
    GroupStatus status = groups.getStatus(groupId);
    if (status == null) {
      return "group " + groupId + " is not open";
    }
    return switch (command.getCommandCase()) {
      case TRANSFER_TO_NODE_ID ->
          groups.transferLeadership(groupId, command.getTransferToNodeId())
              ? null
              : "the node no longer leads";
      case CHANGE_MEMBERSHIP -> {
        Wire.Membership membership = command.getChangeMembership();
        // Fences a delayed command, such as one from a deposed controller leader.
        yield status.configurationIndex() != membership.getExpectedConfigurationIndex()
            ? "the configuration has changed"
            : groups.changeMembership(
                groupId,
                MetadataCodec.decodeReplicas(membership.getVotersList()),
                MetadataCodec.decodeReplicas(membership.getLearnersList()));
      }
      case FORCE_VOTERS ->
          status.configurationIndex() != command.getForceVoters().getExpectedConfigurationIndex()
              ? "the configuration has changed"
              : groups.forceVoters(
                  groupId, MetadataCodec.decodeReplicas(command.getForceVoters().getVotersList()));
      case ABANDON_GAPS -> {
        groups.abandonGaps(
            groupId, OffsetRangeCodec.decodeRanges(command.getAbandonGaps()), pending.startStep());
        yield null;
      }
      case COMMAND_NOT_SET -> "unknown command";
    };
  }

  private void collectEvidence(
      Map<Long, Long> requiredIndexes,
      long remainingPollCount,
      Wire.AgentResponse.Builder response,
      Runnable onCollected) {
    requiredIndexes
        .entrySet()
        .removeIf(entry -> {
          GroupStatus status = groups.getStatus(entry.getKey());
          ReplicaId self = groups.findIdentity(entry.getKey());
          if (status == null || self == null) {
            return true;
          }
          long requiredIndex = Math.max(entry.getValue(), status.configurationIndex());
          Wire.ObjectAvailability objects = objectCheck.apply(entry.getKey());
          boolean isPending =
              objects == Wire.ObjectAvailability.OBJECTS_BEING_CHECKED
                  || status.replicas().stream()
                      .anyMatch(
                          member -> member.isConnected() && member.matchIndex() < requiredIndex);
          if (isPending && remainingPollCount > 0) {
            return false;
          }
          response.addGroups(
              createEvidence(entry.getKey(), self, status, requiredIndex).setObjects(objects));
          return true;
        });
    if (requiredIndexes.isEmpty()) {
      onCollected.run();
    } else {
      loop.scheduleMillis(
          POLL_INTERVAL_MILLIS,
          () -> collectEvidence(requiredIndexes, remainingPollCount - 1, response, onCollected));
    }
  }

  private Wire.GroupEvidence.Builder createEvidence(
      long groupId, ReplicaId self, GroupStatus status, long requiredIndex) {
    Wire.GroupEvidence.Builder evidence =
        Wire.GroupEvidence.newBuilder()
            .setGroupId(groupId)
            .setTerm(status.term())
            .setGeneration(self.generation())
            .setIsLeader(status.isLeader())
            .setHasGaps(groups.hasGaps(groupId));
    if (evidence.getHasGaps()) {
      evidence.setGaps(OffsetRangeCodec.encodeRanges(groups.getGaps(groupId)));
    }
    if (!status.isLeader() && status.leaderNodeId() != Groups.NO_NODE) {
      return evidence;
    }
    evidence
        .setLastIndex(status.lastIndex())
        .setLastTerm(status.lastTerm())
        .setCommitIndex(status.commitIndex())
        .setConfigurationIndex(status.configurationIndex())
        .addAllVoters(MetadataCodec.encodeReplicas(status.voters()))
        .addAllOutgoingVoters(MetadataCodec.encodeReplicas(status.outgoingVoters()))
        .addAllLearners(MetadataCodec.encodeReplicas(status.learners()));
    for (GroupStatus.ReplicaProgress member : status.replicas()) {
      if (member.isConnected() && member.gapFreeIndex() >= requiredIndex) {
        evidence.addInSyncMembers(
            Wire.InSyncMember.newBuilder()
                .setReplica(MetadataCodec.encodeReplica(member.replica()))
                .setIncarnation(member.incarnation()));
      }
    }
    return evidence;
  }
}
