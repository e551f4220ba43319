package io.stretchlog.simulator.faults;

import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks the controller's permits against the true state of the replicas.
 *
 * <p>A fault can strike between a probe and the stop, so the general condition is: when a permit is
 * confirmed, each voter in the other regions has, at some time since the confirmation was
 * requested, been running without a gap and held everything that its leader had committed by then.
 * In a run without faults, every group must moreover have a running quorum at every step.
 */
final class GateChecker {
  private record GroupMember(long groupId, ReplicaId replica) {}

  /**
   * The commit indexes at the request, and the members that have been seen in sync with them since.
   */
  private record Confirmation(Map<Long, Long> commitIndexes, Set<GroupMember> inSyncMembers) {}

  private final FaultCluster cluster;
  private final RaftChecker raftChecker;
  private final Map<Long, Permit.State> permitStates = new HashMap<>();
  private final Map<Long, Confirmation> confirmations = new TreeMap<>();
  private final Map<ClusterNode, Long> lastDisconnectedMillis = new IdentityHashMap<>();
  private final Set<Long> exemptedPermitIds = new HashSet<>();
  private boolean isFaultFree;

  GateChecker(FaultCluster cluster, RaftChecker raftChecker) {
    this.cluster = cluster;
    this.raftChecker = raftChecker;
    cluster.addImageListener(this::checkPermits);
    cluster.addStepListener(this::checkStep);
    sampleSessions();
  }

  /** Declares whether nodes stop only under permits. */
  void setFaultFree(boolean faultFree) {
    isFaultFree = faultFree;
  }

  /** Must be called when a confirmation is requested and no earlier request can still succeed. */
  void onConfirmationRequested(Permit permit) {
    Map<Long, Long> commitIndexes = new TreeMap<>();
    cluster
        .getImage()
        .streamGroups()
        .forEach(group -> {
          ClusterNode leader = cluster.findLeader(group.groupId());
          commitIndexes.put(
              group.groupId(),
              leader == null ? 0 : leader.findRaftNode(group.groupId()).getCommitIndex());
        });
    if (cluster.getImage().findPermit(permit.permitId()).state() == Permit.State.GRANTED) {
      confirmations.put(permit.permitId(), new Confirmation(commitIndexes, new HashSet<>()));
    }
  }

  /** Must be called when a process ends by itself after SIGTERM. One without replicas may. */
  void checkGracefulStop(ClusterNode node, long permitId) {
    // A node that has refused the signal stops once a later permit is confirmed.
    Permit permit =
        cluster.getImage().getPermits().stream()
            .filter(other -> other.nodeId() == node.id && other.state() == Permit.State.STOPPING)
            .filter(other -> other.incarnation() == node.getLastIncarnation())
            .findAny()
            .orElseGet(() -> cluster.getImage().findPermit(permitId));
    if (exemptedPermitIds.contains(permitId)) {
      cluster.trace.recordEvent("graceful-stop-after-exemption", node);
    }
    Invariant.GATE.check(
        !permit.isExempt()
            || cluster.getImage().streamGroups().noneMatch(group -> group.hasMemberOn(node.id))
            || node.getProcess().node().getTransport().getPeers().stream()
                .allMatch(peer -> peer.region().equals(node.region)),
        "%s has resumed and rejoined other regions, but stops under %s",
        node,
        permit);
  }

  private void checkPermits() {
    for (Permit permit : cluster.getImage().getPermits()) {
      if (permitStates.put(permit.permitId(), permit.state()) == permit.state()) {
        continue;
      }
      cluster.trace.recordEvent("permit-" + permit.state(), permit);
      if (permit.isExempt()) {
        exemptedPermitIds.add(permit.permitId());
      }
      Confirmation confirmation = confirmations.remove(permit.permitId());
      if (permit.state() == Permit.State.STOPPING && confirmation != null && !isExempt(permit)) {
        checkConfirmation(permit, confirmation);
      }
    }
  }

  /** Restarting a dead or hung node with its disk changes nothing, so it needs no evidence. */
  private boolean isExempt(Permit permit) {
    Long disconnectedMillis = lastDisconnectedMillis.get(cluster.getNode(permit.nodeId()));
    return !permit.wipesDisk()
        && disconnectedMillis != null
        && cluster.scheduler.getNowMillis() - disconnectedMillis < 10_000;
  }

  private void checkConfirmation(Permit permit, Confirmation confirmation) {
    for (long groupId : confirmation.commitIndexes().keySet()) {
      Partition group = cluster.getImage().findPartition(groupId);
      if (group == null || !group.hasMemberOn(permit.nodeId())) {
        continue;
      }
      for (ReplicaId voter : group.replicas()) {
        Invariant.GATE.check(
            voter.region().equals(permit.region())
                || isRegionInSync(confirmation, group, voter.region()),
            "%s is confirmed, but group %d has not been in sync in region %s since the request",
            permit,
            groupId,
            voter.region());
      }
    }
  }

  private boolean isRegionInSync(Confirmation confirmation, Partition group, String region) {
    return group.getMembers().stream()
        .anyMatch(member ->
            member.region().equals(region)
                && confirmation.inSyncMembers().contains(new GroupMember(group.groupId(), member)));
  }

  private void checkStep(ClusterNode node) {
    for (Confirmation confirmation : confirmations.values()) {
      confirmation
          .commitIndexes()
          .forEach((groupId, commitIndex) -> {
            RaftNode raft = node.findRaftNode(groupId);
            if (raft != null
                && raft.getLastIndex() >= commitIndex
                && !node.getProcess().hasGaps(groupId)) {
              confirmation.inSyncMembers().add(new GroupMember(groupId, raft.getSelf()));
            }
          });
    }
    if (isFaultFree) {
      checkRunningQuorums();
    }
  }

  private void checkRunningQuorums() {
    if (cluster.nodes.stream().allMatch(node -> node.stopCount == 0)) {
      return;
    }
    cluster
        .getImage()
        .streamGroups()
        .forEach(group -> {
          Configuration configuration = raftChecker.getCommittedConfiguration(group.groupId());
          Invariant.GATE.check(
              configuration.voters().isEmpty()
                  || configuration.hasQuorum(voter -> {
                    RaftNode raft = cluster.getNode(voter.nodeId()).findRaftNode(group.groupId());
                    return raft != null && raft.getSelf().equals(voter);
                  }),
              "group %d has no running quorum of %s",
              group.groupId(),
              configuration);
        });
  }

  private void sampleSessions() {
    cluster.scheduler.scheduleMillis(250, this::sampleSessions);
    for (ClusterNode node : cluster.nodes) {
      boolean isConnected =
          cluster.nodes.stream()
              .anyMatch(other ->
                  other.isRunning()
                      && !other.region.equals(node.region)
                      && !other.getProcess().getLoop().isPaused()
                      && other.getProcess().node().getTransport().isUp(node.id));
      if (!isConnected || !node.isRunning() || node.getProcess().getLoop().isPaused()) {
        lastDisconnectedMillis.put(node, cluster.scheduler.getNowMillis());
      }
    }
  }
}
