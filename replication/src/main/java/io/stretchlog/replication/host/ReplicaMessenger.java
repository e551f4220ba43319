package io.stretchlog.replication.host;

import static io.stretchlog.replication.api.Groups.NO_NODE;

import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.Message;
import io.stretchlog.raft.Message.Append;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.replication.forwarding.OriginTable;
import io.stretchlog.replication.forwarding.PayloadReferences;
import io.stretchlog.replication.link.PeerMessage;
import io.stretchlog.replication.link.PeerMessage.Forward;
import io.stretchlog.replication.proto.ForwardResult;
import io.stretchlog.replication.proto.GroupMessage;
import io.stretchlog.transport.NodeInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Translates between one group's Raft messages and replica ids, and peer messages and sessions. */
public final class ReplicaMessenger {
  private final long groupId;
  private final int ownGeneration;
  private final RaftNode raft;
  private final StateMachine stateMachine;
  private final LoopContext context;
  private final Forwarder forwarder;

  /** On the leader: the latest attempt of each origin that has asked for its results. */
  private @Nullable Map<Long, Integer> remoteProposerAttempts;

  /** Entries up to this index are sent with their payload, even to their proposer. */
  private long lastUnreferencedIndex;

  /** The last sender outside the local configuration, which may be out of date. */
  private int unlistedSenderNodeId = NO_NODE;

  /** A node that counts as disconnected in this group: see {@link LeaderReplacer}. */
  private int ignoredNodeId = NO_NODE;

  private boolean hasWithheldAppend;

  ReplicaMessenger(
      long groupId,
      RaftNode raft,
      StateMachine stateMachine,
      LoopContext context,
      Forwarder forwarder) {
    this.groupId = groupId;
    this.raft = raft;
    this.stateMachine = stateMachine;
    this.context = context;
    this.forwarder = forwarder;
    ownGeneration = raft.getSelf().generation();
  }

  /** Returns whether the node of {@code member} is connected and runs on that member's disk. */
  boolean isReachable(ReplicaId member) {
    NodeInfo peer = findConnectedPeer(member.nodeId());
    return peer != null && peer.diskId() == member.diskId();
  }

  void send(ReplicaId to, Message message) {
    if (!isReachable(to)) {
      return;
    }
    if (message instanceof Append append && !append.entries().isEmpty()) {
      if (shouldWithhold(to, append)) {
        hasWithheldAppend = true;
        return;
      }
      message = PayloadReferences.insert(append, to.nodeId(), lastUnreferencedIndex);
    }
    context
        .links()
        .send(to.nodeId(), new PeerMessage.Raft(groupId, ownGeneration, to.generation(), message));
  }

  /** Returns the validated Raft message with all its payloads, or null if it must be dropped. */
  @Nullable Message unwrapMessage(NodeInfo peer, PeerMessage.Raft envelope) throws IOException {
    if (envelope.receiverGeneration() != ownGeneration || peer.nodeId() == ignoredNodeId) {
      return null;
    }
    Message message = envelope.message();
    MessageValidator.checkMessage(message, stateMachine);
    if (!(message instanceof Append append)) {
      return message;
    }
    Append resolved =
        PayloadReferences.resolve(
            append, id -> forwarder.findCommand(groupId, id), context.stats());
    if (resolved == null) {
      sendReset(peer.nodeId());
    }
    return resolved;
  }

  ReplicaId identifySender(NodeInfo peer, int generation) {
    List<ReplicaId> members = raft.getConfiguration().listMembers();
    for (int i = 0; i < members.size(); i++) {
      ReplicaId member = members.get(i);
      if (isHostedBy(member, peer) && member.generation() == generation) {
        return member;
      }
    }
    unlistedSenderNodeId = peer.nodeId();
    return new ReplicaId(peer.nodeId(), peer.diskId(), peer.region(), generation);
  }

  /** Returns whether a session event of {@code nodeId} can matter to this group. */
  boolean isRelated(int nodeId) {
    ReplicaId leader = raft.getLeader();
    return nodeId == unlistedSenderNodeId
        || (leader != null && leader.nodeId() == nodeId)
        || hasMemberOn(nodeId);
  }

  /** A node that has come back with another disk does not count as its former replica. */
  boolean isPeerConnected(int nodeId) {
    NodeInfo peer = findConnectedPeer(nodeId);
    if (peer == null) {
      return false;
    }
    List<ReplicaId> members = raft.getConfiguration().listMembers();
    for (int i = 0; i < members.size(); i++) {
      if (isHostedBy(members.get(i), peer)) {
        return true;
      }
    }
    return nodeId == unlistedSenderNodeId || !hasMemberOn(nodeId);
  }

  /** Sets the node whose Raft messages are dropped in both directions, and returns the last one. */
  int replaceIgnoredNode(int nodeId) {
    int previousNodeId = ignoredNodeId;
    ignoredNodeId = nodeId;
    return previousNodeId;
  }

  boolean isIgnoringNode() {
    return ignoredNodeId != NO_NODE;
  }

  /** Tells {@code nodeId} that messages of this group were dropped. */
  public void sendReset(int nodeId) {
    context.links().send(nodeId, createEnvelope().setReset(true).build());
  }

  void sendMembershipQueries() {
    GroupMessage query =
        createEnvelope()
            .setSenderGeneration(raft.getSelf().generation())
            .setMembershipQuery(true)
            .build();
    raft.getConfiguration()
        .listMembers()
        .forEach(member -> context.links().send(member.nodeId(), query));
  }

  public void answerMembershipQuery(NodeInfo peer, int generation) {
    if (raft.isLeader()
        && !raft.getConfiguration()
            .isMember(new ReplicaId(peer.nodeId(), peer.diskId(), peer.region(), generation))) {
      context.links().send(peer.nodeId(), createEnvelope().setNotMember(true).build());
    }
  }

  /**
   * Sends all present entries with their payloads, because a proposer may have dropped its copy.
   */
  void disableReferences() {
    lastUnreferencedIndex = raft.getLastIndex();
  }

  /** Notes how the proposer of the entry that was just appended learns its result. */
  public void onForwardAccepted(Forward forward) {
    // A missed reference costs a round trip, which is less than a large payload does.
    if ((forward.isResend() && forward.command().length < PeerMessage.MIN_LARGE_BYTES)
        || forward.needsResult()) {
      disableReferences();
    }
    if (forward.needsResult()) {
      if (remoteProposerAttempts == null) {
        remoteProposerAttempts = new TreeMap<>();
      }
      remoteProposerAttempts.put(forward.id().origin(), forward.attempt());
    } else if (remoteProposerAttempts != null) {
      remoteProposerAttempts.remove(forward.id().origin());
    }
  }

  void sendResultIfNeeded(ProposalId id, long result) {
    int nodeId = OriginTable.getNodeId(id.origin());
    if ((remoteProposerAttempts != null && remoteProposerAttempts.containsKey(id.origin()))
        || !hasMemberOn(nodeId)) {
      ForwardResult.Builder body =
          ForwardResult.newBuilder()
              .setOrigin(id.origin())
              .setSequence(id.sequence())
              .setResult(result);
      context.links().send(nodeId, createEnvelope().setForwardResult(body).build());
    }
  }

  /** Makes the proposer of {@code origin} resend, if it depends on this leader for results. */
  void refuseRemoteProposer(long origin) {
    Integer attempt = remoteProposerAttempts == null ? null : remoteProposerAttempts.remove(origin);
    if (attempt != null) {
      ReplicaId leader = raft.getLeader();
      forwarder.sendRefusal(
          OriginTable.getNodeId(origin),
          groupId,
          attempt,
          leader == null ? NO_NODE : leader.nodeId());
    }
  }

  void refuseRemoteProposers() {
    if (remoteProposerAttempts != null) {
      List.copyOf(remoteProposerAttempts.keySet()).forEach(this::refuseRemoteProposer);
      remoteProposerAttempts = null;
    }
  }

  /** Returns whether this replica and a quorum have disk space for {@code command}. */
  public boolean hasDiskSpaceFor(byte[] command) {
    return !stateMachine.consumesDiskSpace(command) || hasDiskSpace();
  }

  /** Returns whether an append was withheld from a full follower since the last call. */
  boolean pollWithheldAppend() {
    boolean result = hasWithheldAppend;
    hasWithheldAppend = false;
    return result;
  }

  private boolean hasDiskSpace() {
    if (context.wal().isFull()) {
      return false;
    }
    Configuration configuration = raft.getConfiguration();
    List<ReplicaId> members = configuration.listMembers();
    for (int i = 0; i < members.size(); i++) {
      if (context.isDiskFull(members.get(i).nodeId())) {
        return configuration.hasQuorum(voter -> voter.equals(raft.getSelf()) || canAppend(voter));
      }
    }
    return true;
  }

  /** A lost voter shares its node with the learner on the new disk. */
  private boolean canAppend(ReplicaId voter) {
    NodeInfo peer = findConnectedPeer(voter.nodeId());
    return peer != null && isHostedBy(voter, peer) && !context.isDiskFull(voter.nodeId());
  }

  /**
   * A full follower gets no data while the others form a quorum. Otherwise the leader accepts no
   * new data, and the entries that it has already accepted must still commit.
   */
  private boolean shouldWithhold(ReplicaId to, Append append) {
    return context.isDiskFull(to.nodeId())
        && hasDiskSpace()
        && append.entries().stream()
            .anyMatch(entry ->
                entry.type() == Entry.Type.COMMAND
                    && stateMachine.consumesDiskSpace(entry.payload()));
  }

  private @Nullable NodeInfo findConnectedPeer(int nodeId) {
    return nodeId == ignoredNodeId ? null : context.links().findConnectedPeer(nodeId);
  }

  private boolean hasMemberOn(int nodeId) {
    List<ReplicaId> members = raft.getConfiguration().listMembers();
    for (int i = 0; i < members.size(); i++) {
      if (members.get(i).nodeId() == nodeId) {
        return true;
      }
    }
    return false;
  }

  private static boolean isHostedBy(ReplicaId replica, NodeInfo peer) {
    return replica.nodeId() == peer.nodeId()
        && replica.diskId() == peer.diskId()
        && replica.region().equals(peer.region());
  }

  private GroupMessage.Builder createEnvelope() {
    return GroupMessage.newBuilder().setGroupId(groupId);
  }
}
