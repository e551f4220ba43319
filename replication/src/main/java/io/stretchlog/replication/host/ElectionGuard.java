package io.stretchlog.replication.host;

import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.Message;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.link.GroupLinks;
import io.stretchlog.replication.proto.GroupMessage;
import io.stretchlog.replication.proto.LogEnd;
import io.stretchlog.transport.Timer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restricts whom a replica elects and follows, from its opening until it has caught up.
 *
 * <p>Its disk may have been restored without entries that it had committed, and no peer need have
 * seen those writes. Another voter then holds the only copy. So the replica helps to elect only a
 * log that is as complete as that of every voter, not only its own. The disk may lack terms too, so
 * it follows only a leader whose term no voter's log exceeds. It does both by delaying messages,
 * which is always safe in Raft. The wait for a voter has a timeout, unless the data directory is
 * known to be a copy, or no controller has confirmed the placements since the start. See
 * journal/restored-disks.md.
 */
public final class ElectionGuard {
  /** In disk check timeouts: a connected voter that never takes over must not block the group. */
  private static final int MAX_WAIT_PERIOD_COUNT = 4;

  private static final Comparator<LogEnd> LOG_ORDER =
      Comparator.comparingLong(LogEnd::getTerm).thenComparingLong(LogEnd::getIndex);

  /** Selects the voters for which the guard has no timeout. */
  public interface RequiredVoters {
    boolean contains(int nodeId, boolean hasOtherDisk);
  }

  private record HeldMessage(ReplicaId sender, Message message) {}

  private final Replica replica;
  private final LoopContext context;
  private final RequiredVoters requiredVoters;

  /** By node id. No voter holds a later entry that this replica had before it was opened. */
  private final Map<Integer, LogEnd> voterLogEnds = new TreeMap<>();

  private final Set<Integer> queriedNodeIds = new TreeSet<>();

  /** At most one for each sender and message type. */
  private final List<HeldMessage> heldMessages = new ArrayList<>();

  /** From the first append that Raft has accepted in the latest term. */
  private @Nullable LogEnd leaderLogEnd;

  private @Nullable Timer timer;
  private boolean hasTimedOut;

  ElectionGuard(Replica replica, LoopContext context, RequiredVoters requiredVoters) {
    this.replica = replica;
    this.requiredVoters = requiredVoters;
    this.context = context;
  }

  /** Answers a query. {@code replica} is null if this node has no replica of the group. */
  public static void sendLogEnd(
      GroupLinks links, int nodeId, long groupId, @Nullable Replica replica) {
    RaftNode raft = replica == null ? null : replica.getRaft();
    LogEnd logEnd =
        raft != null && raft.getConfiguration().isVoter(raft.getSelf())
            ? getLogEnd(raft)
            : LogEnd.getDefaultInstance();
    links.send(nodeId, GroupMessage.newBuilder().setGroupId(groupId).setLogEnd(logEnd).build());
  }

  /** Returns whether the replica has caught up, so that the guard can be discarded. */
  boolean isFinished() {
    RaftNode raft = replica.getRaft();
    return raft.isLeader()
        || (leaderLogEnd != null && LOG_ORDER.compare(getLogEnd(raft), leaderLogEnd) >= 0);
  }

  /** Passes {@code message} to Raft, now or when the other voters allow it. */
  void handleMessage(ReplicaId sender, Message message) {
    heldMessages.removeIf(
        held -> held.sender().equals(sender) && held.message().getClass() == message.getClass());
    heldMessages.add(new HeldMessage(sender, message));
    releaseMessages();
  }

  void onLogEnd(int nodeId, LogEnd logEnd) {
    if (queriedNodeIds.contains(nodeId)) {
      voterLogEnds.put(nodeId, logEnd);
      releaseMessages();
    }
  }

  /** The session with {@code nodeId} has started or ended, or that node has dropped messages. */
  void onSessionChanged(int nodeId) {
    hasTimedOut = false;
    queriedNodeIds.remove(nodeId);
    heldMessages.removeIf(held -> held.sender().nodeId() == nodeId);
    releaseMessages();
  }

  private void releaseMessages() {
    int index = 0;
    while (index < heldMessages.size()) {
      if (isBlocked(heldMessages.get(index))) {
        index++;
      } else {
        deliverMessage(heldMessages.remove(index));
        index = 0;
      }
    }
    if (!heldMessages.isEmpty() && timer == null) {
      scheduleTimeout(1);
    } else if (heldMessages.isEmpty() && timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void deliverMessage(HeldMessage held) {
    replica.modifyRaft().step(held.sender(), held.message());
    if (held.message() instanceof Message.Append append
        && isFromCurrentLeader(held)
        && (leaderLogEnd == null || append.term() > leaderLogEnd.getTerm())) {
      leaderLogEnd = createLogEnd(append.term(), append.durableIndex());
    }
  }

  private boolean isFromCurrentLeader(HeldMessage held) {
    RaftNode raft = replica.getRaft();
    return held.sender().equals(raft.getLeader()) && held.message().term() == raft.getTerm();
  }

  private boolean isBlocked(HeldMessage held) {
    List<Integer> nodeIds = isFinished() ? List.of() : listBlockingNodeIds(held);
    if (hasTimedOut) {
      nodeIds = nodeIds.stream().filter(this::isAwaitedWithoutTimeout).toList();
    }
    for (int nodeId : nodeIds) {
      // After the timeout, a node on another disk is asked too: it may confirm the placement.
      boolean isConnected =
          hasTimedOut ? context.links().isConnected(nodeId) : replica.isPeerConnected(nodeId);
      if (isConnected && queriedNodeIds.add(nodeId)) {
        GroupMessage.Builder query =
            GroupMessage.newBuilder()
                .setGroupId(replica.getGroupId())
                .setQueryGeneration(replica.getRaft().getSelf().generation());
        context.links().send(nodeId, query.setLogEndQuery(true).build());
      }
    }
    return !nodeIds.isEmpty();
  }

  private boolean isAwaitedWithoutTimeout(int nodeId) {
    return requiredVoters.contains(
        nodeId, context.links().isConnected(nodeId) && !replica.isPeerConnected(nodeId));
  }

  /** Returns the voters that may expose a rollback, or have a later log than the sender's. */
  private List<Integer> listBlockingNodeIds(HeldMessage held) {
    RaftNode raft = replica.getRaft();
    Message message = held.message();
    if (message instanceof Message.Append || message instanceof Message.InstallSnapshot) {
      // A deposed leader must not find a quorum in a replica that has lost the later term.
      return message.term() < raft.getTerm() || isFromCurrentLeader(held)
          ? List.of()
          : listVotersPossiblyAhead(held.sender(), createLogEnd(message.term(), Long.MAX_VALUE));
    }
    LogEnd ownEnd = getLogEnd(raft);
    LogEnd candidateEnd =
        switch (message) {
          // A pre-vote from a shorter log makes this replica the candidate.
          case Message.PreVoteRequest vote ->
              Collections.max(
                  List.of(ownEnd, createLogEnd(vote.lastTerm(), vote.lastIndex())), LOG_ORDER);
          case Message.VoteRequest vote -> createLogEnd(vote.lastTerm(), vote.lastIndex());
          case Message.PreVoteResponse response when response.isGranted() -> ownEnd;
          case Message.VoteResponse response when response.isGranted() -> ownEnd;
          default -> null;
        };
    if (candidateEnd == null || LOG_ORDER.compare(candidateEnd, ownEnd) < 0) {
      // A backup can predate the first message from a voter, so the start did not wait for it.
      return raft.getLeader() != null
          ? List.of()
          : streamOtherVoterNodeIds()
              .filter(nodeId -> !context.links().hasAwaitedHello(nodeId))
              .toList();
    }
    // The sender is the candidate, or has compared its log with the candidate's.
    voterLogEnds.put(held.sender().nodeId(), candidateEnd);
    return listVotersPossiblyAhead(held.sender(), candidateEnd);
  }

  private List<Integer> listVotersPossiblyAhead(ReplicaId sender, LogEnd logEnd) {
    return streamOtherVoterNodeIds()
        .filter(nodeId -> nodeId != sender.nodeId())
        .filter(nodeId -> {
          LogEnd voterEnd = voterLogEnds.get(nodeId);
          return voterEnd == null || LOG_ORDER.compare(voterEnd, logEnd) > 0;
        })
        .toList();
  }

  private Stream<Integer> streamOtherVoterNodeIds() {
    Configuration configuration = replica.getRaft().getConfiguration();
    return configuration.listMembers().stream()
        .filter(member -> configuration.isVoter(member) && member.nodeId() != context.nodeId())
        .map(ReplicaId::nodeId);
  }

  private void scheduleTimeout(int periodCount) {
    timer =
        context
            .loop()
            .scheduleMillis(
                context.options().diskCheckTimeoutMillis(), () -> handleTimeout(periodCount));
  }

  private void handleTimeout(int periodCount) {
    if (replica.isClosed()) {
      return;
    }
    replica.applySessionChanges();
    boolean isBlockerConnected =
        heldMessages.stream()
            .flatMap(held -> listBlockingNodeIds(held).stream())
            .anyMatch(replica::isPeerConnected);
    if (isBlockerConnected && periodCount < MAX_WAIT_PERIOD_COUNT) {
      scheduleTimeout(periodCount + 1);
    } else {
      hasTimedOut = true;
      timer = null;
      releaseMessages();
    }
  }

  private static LogEnd getLogEnd(RaftNode raft) {
    return createLogEnd(raft.getLastTerm(), raft.getLastIndex());
  }

  private static LogEnd createLogEnd(long term, long index) {
    return LogEnd.newBuilder().setTerm(term).setIndex(index).build();
  }
}
