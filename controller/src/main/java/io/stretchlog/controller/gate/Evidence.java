package io.stretchlog.controller.gate;

import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answers to one probe. Whatever is absent from it counts as out of sync. */
public final class Evidence {
  /** One replica's answer about one group. */
  public record Answer(ReplicaId replica, long incarnation, Wire.GroupEvidence group) {}

  private final Map<Integer, Wire.AgentResponse> responses = new HashMap<>();
  private final Map<Long, List<Answer>> answersByGroupId = new HashMap<>();

  /** Adds a node's response. */
  public void addResponse(Node node, Wire.AgentResponse response) {
    responses.put(node.nodeId(), response);
    for (Wire.GroupEvidence group : response.getGroupsList()) {
      ReplicaId replica =
          new ReplicaId(node.nodeId(), response.getDiskId(), node.region(), group.getGeneration());
      answersByGroupId
          .computeIfAbsent(group.getGroupId(), unused -> new ArrayList<>())
          .add(new Answer(replica, response.getIncarnation(), group));
    }
  }

  /** Forgets the answers about a group that will be probed again. */
  void discardAnswers(long groupId) {
    answersByGroupId.remove(groupId);
  }

  /** Forgets the node's response, and its answers about {@code groupIds}. */
  void discardResponse(int nodeId, Collection<Long> groupIds) {
    responses.remove(nodeId);
    for (long groupId : groupIds) {
      List<Answer> answers = answersByGroupId.get(groupId);
      if (answers != null) {
        answers.removeIf(answer -> answer.replica().nodeId() == nodeId);
      }
    }
  }

  /** Returns the node's response, or null if it did not answer. */
  public Wire.@Nullable AgentResponse findResponse(int nodeId) {
    return responses.get(nodeId);
  }

  /** Returns whether the node answered, or has a session with one that did. */
  boolean showsAlive(int nodeId) {
    return responses.containsKey(nodeId)
        || responses.values().stream()
            .anyMatch(response -> response.getConnectedNodeIdsList().contains(nodeId));
  }

  /** Returns whether the node's answer lists its sessions, and none with {@code peerId}. */
  boolean lacksSession(int nodeId, int peerId) {
    Wire.AgentResponse response = responses.get(nodeId);
    // Release 0.1 lists none.
    return response != null
        && response.getConnectedNodeIdsCount() > 0
        && !response.getConnectedNodeIdsList().contains(peerId);
  }

  public List<Answer> getAnswers(long groupId) {
    return answersByGroupId.getOrDefault(groupId, List.of());
  }

  /**
   * Returns the group's state, or null unless a leader answered and a majority confirms its term.
   */
  public @Nullable GroupView findView(long groupId) {
    List<Answer> answers = getAnswers(groupId);
    long term = answers.stream().mapToLong(answer -> answer.group().getTerm()).max().orElse(0);
    List<Answer> current =
        answers.stream().filter(answer -> answer.group().getTerm() == term).toList();
    Answer leader =
        current.stream().filter(answer -> answer.group().getIsLeader()).findFirst().orElse(null);
    if (leader == null) {
      return null;
    }
    Wire.GroupEvidence group = leader.group();
    List<ReplicaId> voters = MetadataCodec.decodeReplicas(group.getVotersList());
    if (current.stream().filter(answer -> voters.contains(answer.replica())).count()
        <= voters.size() / 2) {
      return null;
    }
    List<ReplicaId> inSyncMembers = new ArrayList<>();
    for (Wire.InSyncMember member : group.getInSyncMembersList()) {
      ReplicaId replica = MetadataCodec.decodeReplica(member.getReplica());
      if (current.stream()
          .anyMatch(answer ->
              answer.replica().equals(replica)
                  && answer.incarnation() == member.getIncarnation()
                  && !answer.group().getHasGaps())) {
        inSyncMembers.add(replica);
      }
    }
    boolean isSettled =
        group.getOutgoingVotersCount() == 0
            && group.getConfigurationIndex() <= group.getCommitIndex();
    return new GroupView(
        leader.replica().nodeId(),
        group.getConfigurationIndex(),
        isSettled,
        voters,
        MetadataCodec.decodeReplicas(group.getOutgoingVotersList()),
        MetadataCodec.decodeReplicas(group.getLearnersList()),
        inSyncMembers);
  }
}
