package io.stretchlog.replication.host;

import io.stretchlog.raft.ProposalId;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.link.GroupLinks;
import io.stretchlog.replication.link.PeerMessage;
import io.stretchlog.replication.proto.ForwardResult;
import io.stretchlog.replication.proto.GroupMessage;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.transport.NodeInfo;
import java.io.IOException;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes the peer messages of one loop's groups to their replicas, or answers for an absent one.
 */
final class MessageDispatcher {
  private final GroupLinks links;
  private final GroupLocator locator;
  private final Long2ObjectHashMap<Replica> replicas;
  private final Map<Long, GroupState> unopenedGroups;
  private final Forwarder forwarder;
  private final LeaderReplacer replacer;

  MessageDispatcher(
      LoopContext context,
      Long2ObjectHashMap<Replica> replicas,
      Map<Long, GroupState> unopenedGroups,
      Forwarder forwarder,
      LeaderReplacer replacer) {
    links = context.links();
    locator = context.locator();
    this.replicas = replicas;
    this.unopenedGroups = unopenedGroups;
    this.forwarder = forwarder;
    this.replacer = replacer;
  }

  void dispatchMessage(NodeInfo peer, PeerMessage message) throws IOException {
    switch (message) {
      case PeerMessage.Raft envelope -> {
        Replica replica = replicas.get(envelope.groupId());
        if (locator.isAbandoned(envelope.groupId(), peer.nodeId(), envelope.senderGeneration())) {
          // Raft would follow it into a higher term, whatever its history.
          sendAbandonment(peer.nodeId(), envelope.groupId(), envelope.senderGeneration());
        } else if (replica != null) {
          replica.handleRaftMessage(peer, envelope);
        }
      }
      case PeerMessage.Forward forward -> handleForward(peer.nodeId(), forward);
      case PeerMessage.Control control -> handleControlMessage(peer, control.message());
    }
  }

  private void handleControlMessage(NodeInfo peer, GroupMessage message) throws IOException {
    long groupId = message.getGroupId();
    Replica replica = replicas.get(groupId);
    if (replica != null) {
      replica.applySessionChanges();
    }
    switch (message.getBodyCase()) {
      case RESET -> {
        if (replica != null) {
          replica.onPeerReset(peer.nodeId());
        }
      }
      case MEMBERSHIP_QUERY -> {
        if (replica != null) {
          replica.getMessenger().answerMembershipQuery(peer, message.getSenderGeneration());
        }
      }
      case NOT_MEMBER -> {
        if (replica != null && message.hasAbandonedGeneration()) {
          replica.getLeaderTracker().onAbandoned(message.getAbandonedGeneration());
        } else if (replica != null) {
          replica.getLeaderTracker().onExcluded();
        }
        if (!message.hasAbandonedGeneration()) {
          forwarder.onLeaderFound(peer.nodeId(), groupId);
        }
      }
      case LOG_END_QUERY -> answerLogEndQuery(peer.nodeId(), message, replica);
      case LOG_END -> {
        if (replica != null) {
          replica.onLogEnd(peer.nodeId(), message.getLogEnd());
        }
      }
      case REPLACEMENT_REQUEST_TERM -> {
        if (replica != null) {
          replacer.handleRequest(peer.nodeId(), replica, message.getReplacementRequestTerm());
        }
      }
      case REPLACEMENT_START_TERM -> {
        if (replica != null) {
          replacer.handleStart(peer.nodeId(), replica, message.getReplacementStartTerm());
        }
      }
      case FORWARD_REFUSAL ->
          forwarder.onRefusal(peer.nodeId(), groupId, message.getForwardRefusal());
      case FORWARD_RESULT -> {
        ForwardResult result = message.getForwardResult();
        forwarder.onResult(groupId, result.getOrigin(), result.getSequence(), result.getResult());
      }
      case BODY_NOT_SET -> throw new IOException("unknown message for group " + groupId);
    }
  }

  private void handleForward(int nodeId, PeerMessage.Forward forward) throws IOException {
    long groupId = forward.groupId();
    Replica replica = replicas.get(groupId);
    ProposalId id = forward.id();
    byte[] command = forward.command();
    if (replica != null) {
      MessageValidator.checkProposal(
          id, command, replica.getApplier().getState().getStateMachine());
    }
    if (replica != null && replica.acceptProposal(id, command)) {
      replica.getMessenger().onForwardAccepted(forward);
    } else {
      forwarder.sendRefusal(
          nodeId,
          groupId,
          forward.attempt(),
          replica == null ? Groups.NO_NODE : replica.getLeaderNodeId());
    }
  }

  private void sendAbandonment(int nodeId, long groupId, int generation) {
    links.send(
        nodeId,
        GroupMessage.newBuilder()
            .setGroupId(groupId)
            .setNotMember(true)
            .setAbandonedGeneration(generation)
            .build());
  }

  /** A log end releases the sender's guard, so it also confirms the sender's stored placement. */
  private void answerLogEndQuery(int nodeId, GroupMessage query, @Nullable Replica replica) {
    long groupId = query.getGroupId();
    // A stored group announces its opening with a reset, and the peer then asks again.
    boolean isOpening = unopenedGroups.containsKey(groupId) && locator.isAssigned(groupId);
    if (query.hasQueryGeneration()
        && locator.isAbandoned(groupId, nodeId, query.getQueryGeneration())) {
      sendAbandonment(nodeId, groupId, query.getQueryGeneration());
    } else if (replica != null || (!isOpening && locator.canConfirmPlacement(groupId))) {
      ElectionGuard.sendLogEnd(links, nodeId, groupId, replica);
    }
  }
}
