package io.stretchlog.replication.host;

import static io.stretchlog.replication.api.Groups.NO_NODE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stretchlog.health.RoutingPolicy;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.OutcomeQuery;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.forwarding.OriginTable;
import io.stretchlog.replication.host.ProposalQueue.Proposal;
import io.stretchlog.replication.link.PeerMessage;
import io.stretchlog.replication.proto.ForwardRefusal;
import io.stretchlog.replication.proto.GroupMessage;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.OnDemandSessions;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionKeeper;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's side of forwarding: sends proposals to the leader, holds them during an election,
 * and resends all unanswered ones after any doubt. {@link OriginTable} makes resending harmless. A
 * command is never sent again once its callback has run; see {@link OutcomeQuery}.
 */
public final class Forwarder {
  private static final long TICK_MILLIS = 50;
  private static final long REFUSAL_BACKOFF_MILLIS = 100;
  private static final long REMOTE_SESSION_PERIOD_MILLIS = 1_500;
  private static final long REMOTE_SESSION_IDLE_MILLIS = 10_000;

  /** More refusals than an election causes. From then on, a retry sends only one proposal. */
  private static final int MAX_FULL_RETRY_COUNT = 3;

  /** Longer than a leadership transfer; see {@link ProposalCallback#onLeaderless}. */
  private static final long LEADERLESS_MILLIS = 400;

  private final LoopContext context;
  private final Long2ObjectHashMap<Replica> replicas;
  private final GroupLocator locator;
  private final Long2ObjectHashMap<ProposalQueue> queues = new Long2ObjectHashMap<>();

  /** With the replicas of groups that have no local replica. */
  private final SessionKeeper remoteSessions;

  private final SharedLimit.Share pendingLimit;

  private List<ProposalQueue> watchedQueues = new ArrayList<>();

  private boolean isTickScheduled;

  Forwarder(
      LoopContext context,
      Long2ObjectHashMap<Replica> replicas,
      SessionKeeper remoteSessions,
      SharedLimit.Share pendingLimit) {
    this.context = context;
    this.replicas = replicas;
    this.remoteSessions = remoteSessions;
    this.pendingLimit = pendingLimit;
    locator = context.locator();
  }

  /** Creates the node's sessions for groups that have no local replica. */
  static OnDemandSessions createRemoteSessions(EventLoop coreLoop, Transport transport) {
    return new OnDemandSessions(
        coreLoop,
        transport,
        Service.REQUEST_FORWARDING,
        REMOTE_SESSION_PERIOD_MILLIS,
        REMOTE_SESSION_IDLE_MILLIS);
  }

  public void propose(long groupId, byte[] command, ProposalCallback callback) {
    ProposalFailure refusal = findRefusal(groupId, command);
    if (refusal != null) {
      context.stats().failedProposalCount++;
      callback.onFailed(refusal);
      return;
    }
    ProposalQueue queue = queues.get(groupId);
    if (queue == null) {
      long origin = OriginTable.createOrigin(context.nodeId(), context.loop().getRandom());
      queue = new ProposalQueue(groupId, origin);
      queue.lastTransferNanos = getNanoTime();
      queues.put(groupId, queue);
    }
    boolean wasEmpty = queue.proposals.isEmpty();
    Proposal proposal = new Proposal(queue.nextSequence++, command, callback, getNanoTime());
    queue.proposals.add(proposal);
    pendingLimit.addBytes(command.length);
    watch(queue);
    if (wasEmpty) {
      expediteElection(groupId);
      sendAll(queue);
    } else if (queue.targetNodeId != NO_NODE && !queue.isProbing) {
      send(queue, proposal);
    }
  }

  /** Sends the group's unanswered proposals again, because its leader may have changed. */
  public void reroute(long groupId) {
    ProposalQueue queue = queues.get(groupId);
    if (queue != null) {
      queue.refusalCount = 0;
      if (!queue.proposals.isEmpty()) {
        sendAll(queue);
      }
    }
  }

  /** Sends all unanswered proposals again, because {@link #needsResult} has changed. */
  public void rerouteAll() {
    List.copyOf(watchedQueues).forEach(queue -> reroute(queue.groupId));
  }

  /** Returns the replicas for which proposals are waiting, or have been just now. */
  public List<Replica> listWaitingReplicas() {
    return watchedQueues.stream()
        .map(queue -> replicas.get(queue.groupId))
        .filter(Objects::nonNull)
        .toList();
  }

  public void onGroupDeleted(long groupId) {
    ProposalQueue queue = queues.get(groupId);
    if (queue != null && queue.proposals.isEmpty()) {
      queues.remove(groupId);
    }
    reroute(groupId);
  }

  public void onResult(long groupId, long origin, long sequence, long result) {
    ProposalQueue queue = findQueue(groupId, origin);
    if (queue == null || queue.proposals.isEmpty()) {
      return;
    }
    long firstSequence = queue.proposals.getFirst().sequence;
    if (sequence == firstSequence) {
      queue.isHeld &= queue.targetNodeId == NO_NODE;
      removeFirst(queue).callback.onApplied(result);
    } else if (sequence > firstSequence) {
      // An earlier result was lost; the resent copy is answered from the origin table.
      hold(queue, 0);
    }
  }

  public void onSkipped(long groupId, ProposalId id) {
    ProposalQueue queue = findQueue(groupId, id.origin());
    if (queue != null && queue.targetNodeId != NO_NODE) {
      hold(queue, REFUSAL_BACKOFF_MILLIS);
    }
  }

  /** Completes the proposals whose entries the snapshot has skipped. */
  public void onSnapshotInstalled(long groupId) {
    ProposalQueue queue = queues.get(groupId);
    Replica replica = replicas.get(groupId);
    if (queue == null || replica == null) {
      return;
    }
    OriginTable origins = replica.getApplier().getState().getOrigins();
    while (!queue.proposals.isEmpty()) {
      long sequence = queue.proposals.getFirst().sequence;
      OptionalLong result = origins.findResult(queue.origin, sequence);
      if (result.isEmpty()) {
        sendAll(queue);
        return;
      }
      onResult(groupId, queue.origin, sequence, result.getAsLong());
    }
  }

  public void onRefusal(int senderNodeId, long groupId, ForwardRefusal refusal) {
    ProposalQueue queue = queues.get(groupId);
    if (queue == null || queue.attempt != refusal.getAttempt()) {
      return;
    }
    int leaderNodeId = refusal.getLeaderNodeId();
    queue.leaderHintNodeId = leaderNodeId;
    queue.refusalCount++;
    if (queue.isRemote
        && !queue.isHeld
        && leaderNodeId != NO_NODE
        && leaderNodeId != senderNodeId) {
      hold(queue, 0);
      reroute(groupId);
    } else {
      hold(queue, REFUSAL_BACKOFF_MILLIS);
    }
  }

  /** Handles the response to {@link #queryLeader}. */
  public void onLeaderFound(int leaderNodeId, long groupId) {
    ProposalQueue queue = queues.get(groupId);
    if (queue != null && queue.targetNodeId != leaderNodeId && hasDegradedTarget(queue)) {
      queue.leaderHintNodeId = leaderNodeId;
      reroute(groupId);
    }
  }

  public void onPeerDisconnected(int nodeId) {
    for (ProposalQueue queue : watchedQueues) {
      if (queue.targetNodeId == nodeId && !queue.proposals.isEmpty()) {
        hold(queue, 0);
        expediteElection(queue.groupId);
      }
    }
  }

  /** Returns the command of an unanswered proposal, for resolving a payload reference. */
  public byte @Nullable [] findCommand(long groupId, ProposalId id) {
    ProposalQueue queue = findQueue(groupId, id.origin());
    if (queue != null) {
      for (Proposal proposal : queue.proposals) {
        if (proposal.sequence == id.sequence()) {
          return proposal.command;
        }
      }
    }
    return null;
  }

  public void sendRefusal(int nodeId, long groupId, int attempt, int leaderNodeId) {
    ForwardRefusal.Builder refusal =
        ForwardRefusal.newBuilder().setAttempt(attempt).setLeaderNodeId(leaderNodeId);
    context
        .links()
        .send(
            nodeId,
            GroupMessage.newBuilder().setGroupId(groupId).setForwardRefusal(refusal).build());
  }

  private @Nullable ProposalFailure findRefusal(long groupId, byte[] command) {
    Replica replica = findMemberReplica(groupId);
    if (pendingLimit.isExceeded()) {
      return ProposalFailure.OVERLOADED;
    }
    if (replica == null) {
      return locator.getReplicaNodeIds(groupId).isEmpty() ? ProposalFailure.UNKNOWN_GROUP : null;
    }
    if (replica.isHoldExpired()) {
      return ProposalFailure.NO_LEADER;
    }
    return replica.getMessenger().hasDiskSpaceFor(command) ? null : ProposalFailure.OVERLOADED;
  }

  private void expediteElection(long groupId) {
    Replica replica = replicas.get(groupId);
    if (replica != null) {
      replica.expediteElection();
    }
  }

  private void sendAll(ProposalQueue queue) {
    Replica replica = findMemberReplica(queue.groupId);
    queue.isRemote = replica == null;
    resetRetryTime(queue);
    queue.attempt++;
    queue.targetNodeId = replica == null ? chooseRemoteTarget(queue) : replica.getLeaderNodeId();
    if (queue.targetNodeId != context.nodeId()
        && !context.links().isConnected(queue.targetNodeId)) {
      hold(queue, 0);
      return;
    }
    queue.isProbing = queue.refusalCount > MAX_FULL_RETRY_COUNT;
    for (Proposal proposal : queue.proposals) {
      send(queue, proposal);
      if (queue.targetNodeId == NO_NODE || queue.isProbing) {
        return;
      }
    }
  }

  private void send(ProposalQueue queue, Proposal proposal) {
    long oldestSequence = queue.proposals.getFirst().sequence;
    ProposalId id = new ProposalId(queue.origin, proposal.sequence, oldestSequence);
    if (proposal.wasSent) {
      context.stats().resentProposalCount++;
    }
    if (queue.targetNodeId == context.nodeId()) {
      Replica replica = replicas.get(queue.groupId);
      if (replica == null || !replica.acceptProposal(id, proposal.command)) {
        hold(queue, 0);
        return;
      }
    } else {
      if (queue.isRemote) {
        // A queue that is never empty does not choose its target again.
        remoteSessions.keepSession(queue.targetNodeId);
      }
      context
          .links()
          .send(
              queue.targetNodeId,
              new PeerMessage.Forward(
                  queue.groupId,
                  id,
                  proposal.command,
                  queue.attempt,
                  proposal.wasSent,
                  needsResult(queue)));
    }
    proposal.wasSent = true;
  }

  /** The leader's result costs a copy of the payload and a wait for the third replica. */
  private boolean needsResult(ProposalQueue queue) {
    Replica replica = queue.isRemote ? null : replicas.get(queue.groupId);
    return replica == null || context.health().hasImpairedDisk();
  }

  /** Tries the hinted leader, otherwise the preferred one, then connected replicas at random. */
  private int chooseRemoteTarget(ProposalQueue queue) {
    List<Integer> nodeIds = new ArrayList<>(locator.getReplicaNodeIds(queue.groupId));
    if (queue.leaderHintNodeId != NO_NODE && !nodeIds.contains(queue.leaderHintNodeId)) {
      nodeIds.add(queue.leaderHintNodeId);
    }
    nodeIds.remove((Integer) context.nodeId());
    nodeIds.forEach(remoteSessions::keepSession);
    nodeIds.removeIf(nodeId -> !context.links().isConnected(nodeId));
    if (nodeIds.isEmpty()) {
      return NO_NODE;
    }
    if (!nodeIds.contains(queue.leaderHintNodeId)) {
      if (queue.isHeld) {
        Collections.shuffle(nodeIds, context.loop().getRandom());
      }
      List<Integer> path =
          RoutingPolicy.selectReplicaPath(
              queue.groupId, nodeIds, context.health()::getStatus, _ -> 0);
      queue.leaderHintNodeId = path.isEmpty() ? NO_NODE : path.getFirst();
    }
    return queue.leaderHintNodeId;
  }

  /** Keeps the proposals until the next leader change, or a tick after {@code backoffMillis}. */
  private void hold(ProposalQueue queue, long backoffMillis) {
    if (queue.proposals.isEmpty()) {
      return;
    }
    queue.targetNodeId = NO_NODE;
    queue.attempt++;
    queue.retryNanos = getNanoTime() + MILLISECONDS.toNanos(backoffMillis);
    if (!queue.isHeld) {
      queue.isHeld = true;
      queue.heldSinceNanos = getNanoTime();
    }
  }

  private void watch(ProposalQueue queue) {
    if (!queue.isWatched) {
      queue.isWatched = true;
      watchedQueues.add(queue);
    }
    if (!isTickScheduled) {
      isTickScheduled = true;
      context.loop().scheduleMillis(TICK_MILLIS, this::checkQueues);
    }
  }

  private void checkQueues() {
    isTickScheduled = false;
    List<ProposalQueue> dueQueues = watchedQueues;
    watchedQueues = new ArrayList<>();
    for (ProposalQueue queue : dueQueues) {
      queue.isWatched = false;
      if (!queue.proposals.isEmpty()) {
        watch(queue);
        checkQueue(queue);
      }
    }
  }

  private void checkQueue(ProposalQueue queue) {
    Proposal oldest = queue.findOldestCommand();
    ReplicationOptions options = context.options();
    boolean hasTarget = queue.targetNodeId != NO_NODE;
    if (oldest != null
        && hasTarget
        && hasElapsed(oldest.createdNanos, options.holdMillis())
        && context.links().isTransferring(queue.groupId)) {
      // A failure would only make the client send the same bytes again.
      queue.lastTransferNanos = getNanoTime();
    }
    if (oldest != null
        && ((hasElapsed(oldest.createdNanos, options.proposalTimeoutMillis())
                && hasElapsed(queue.lastTransferNanos, options.proposalTimeoutMillis()))
            || (!hasTarget
                && hasElapsed(queue.heldSinceNanos, options.holdMillis())
                && hasElapsed(oldest.createdNanos, options.holdMillis())))) {
      failCommands(queue);
    } else if (!hasTarget && getNanoTime() - queue.retryNanos >= 0) {
      sendAll(queue);
    } else if (getNanoTime() - queue.retryNanos >= 0 && hasDegradedTarget(queue)) {
      queryLeader(queue);
    }
    if (oldest != null
        && queue.isHeld
        && hasElapsed(queue.heldSinceNanos, LEADERLESS_MILLIS)
        && !hasTarget) {
      List.copyOf(queue.proposals).forEach(proposal -> proposal.callback.onLeaderless());
    }
    while (!queue.proposals.isEmpty()
        && queue.proposals.getFirst().isPlaceholder
        && (hasElapsed(queue.proposals.getFirst().createdNanos, OutcomeQuery.TIMEOUT_MILLIS)
            || isDeleted(queue))) {
      removeFirst(queue).callback.onFailed(ProposalFailure.OUTCOME_UNKNOWN);
    }
  }

  private boolean isDeleted(ProposalQueue queue) {
    return !replicas.containsKey(queue.groupId)
        && locator.getReplicaNodeIds(queue.groupId).isEmpty();
  }

  private boolean hasDegradedTarget(ProposalQueue queue) {
    return queue.isRemote && context.health().getStatus(queue.targetNodeId).isDegraded();
  }

  /**
   * The target may not know yet that the other replicas have replaced it. Only a leader answers the
   * membership query of a node that is no member. Resending the proposals instead would multiply
   * the load of a target that is degraded by load.
   */
  private void queryLeader(ProposalQueue queue) {
    resetRetryTime(queue);
    Replica replica = replicas.get(queue.groupId);
    GroupMessage query =
        GroupMessage.newBuilder()
            .setGroupId(queue.groupId)
            .setSenderGeneration(replica == null ? 0 : replica.getRaft().getSelf().generation())
            .setMembershipQuery(true)
            .build();
    for (int nodeId : locator.getReplicaNodeIds(queue.groupId)) {
      if (nodeId != queue.targetNodeId && nodeId != context.nodeId()) {
        remoteSessions.keepSession(nodeId);
        context.links().send(nodeId, query);
      }
    }
  }

  private void resetRetryTime(ProposalQueue queue) {
    queue.retryNanos =
        getNanoTime() + MILLISECONDS.toNanos(context.options().raft().electionTimeoutMillis());
  }

  private boolean hasElapsed(long startNanos, long durationMillis) {
    return getNanoTime() - startNanos > MILLISECONDS.toNanos(durationMillis);
  }

  private void failCommands(ProposalQueue queue) {
    List<Proposal> failed =
        queue.proposals.stream().filter(proposal -> !proposal.isPlaceholder).toList();
    queue.proposals.forEach(proposal -> pendingLimit.addBytes(-proposal.getSizeBytes()));
    queue.proposals.removeIf(proposal -> !proposal.isPlaceholder);
    queue.addPlaceholders(failed, getNanoTime());
    queue.proposals.forEach(proposal -> pendingLimit.addBytes(proposal.getSizeBytes()));
    queue.isHeld = false;
    hold(queue, 0);
    context.stats().failedProposalCount += failed.size();
    for (Proposal proposal : failed) {
      proposal.callback.onFailed(
          proposal.wasSent ? ProposalFailure.OUTCOME_UNKNOWN : ProposalFailure.NO_LEADER);
    }
  }

  private Proposal removeFirst(ProposalQueue queue) {
    Proposal proposal = queue.proposals.remove();
    pendingLimit.addBytes(-proposal.getSizeBytes());
    queue.isHeld &= !queue.proposals.isEmpty();
    queue.refusalCount = 0;
    if (queue.isProbing) {
      queue.isProbing = false;
      hold(queue, 0);
    }
    return proposal;
  }

  private @Nullable ProposalQueue findQueue(long groupId, long origin) {
    ProposalQueue queue = queues.get(groupId);
    return queue != null && queue.origin == origin ? queue : null;
  }

  private @Nullable Replica findMemberReplica(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica != null && replica.isMember() ? replica : null;
  }

  private long getNanoTime() {
    return context.loop().nanoTime();
  }
}
