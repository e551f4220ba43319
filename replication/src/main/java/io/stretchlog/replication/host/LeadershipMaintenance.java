package io.stretchlog.replication.host;

import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.raft.ReplicaId;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** Applies the nodes' health to the leaderships of one loop's groups. */
final class LeadershipMaintenance {
  private final LoopContext context;
  private final Long2ObjectHashMap<Replica> replicas;
  private final Forwarder forwarder;
  private final LeaderBalancer balancer;
  private final LeaderReplacer replacer;
  private final Consumer<Set<Integer>> onActivePeersChanged;
  private Set<Integer> activePeerIds = Set.of();
  private boolean isCampaignAllowed = true;
  private boolean hasImpairedDisk;

  /** {@code onActivePeersChanged} receives the nodes that share a group with recent work. */
  LeadershipMaintenance(
      LoopContext context,
      Long2ObjectHashMap<Replica> replicas,
      Forwarder forwarder,
      LeaderReplacer replacer,
      Consumer<Set<Integer>> onActivePeersChanged) {
    this.context = context;
    this.replicas = replicas;
    this.forwarder = forwarder;
    this.replacer = replacer;
    this.onActivePeersChanged = onActivePeersChanged;
    balancer = new LeaderBalancer(context);
  }

  boolean isCampaignAllowed() {
    return isCampaignAllowed;
  }

  void onHealthChanged() {
    ReplicaHealth health = context.health();
    if (isCampaignAllowed != health.shouldCampaign()) {
      isCampaignAllowed = !isCampaignAllowed;
      replicas.values().forEach(replica -> replica.setCampaignAllowed(isCampaignAllowed));
    }
    if (health.hasImpairedDisk() && !hasImpairedDisk) {
      forwarder.rerouteAll();
    }
    hasImpairedDisk = health.hasImpairedDisk();
    if (health.hasImpairedNode() || health.hasAnyLinkFault()) {
      // The next ticks reach the idle groups.
      balancer.handOverLeaderships(context.activeReplicas().listOpenReplicas());
      replacer.requestReplacements(forwarder.listWaitingReplicas());
    }
  }

  void runTick() {
    balancer.handOverLeaderships(replicas.values());
    replacer.requestReplacements(replicas.values());
    if (activePeerIds.isEmpty()) {
      updateActivePeers();
    }
  }

  void returnLeaderships(List<Replica> activeReplicas, long periodMillis) {
    updateActivePeers();
    balancer.returnLeaderships(activeReplicas, periodMillis);
  }

  private void updateActivePeers() {
    Set<Integer> nodeIds =
        Stream.concat(
                context.activeReplicas().listOpenReplicas().stream(),
                forwarder.listWaitingReplicas().stream())
            .flatMap(replica -> replica.getRaft().getConfiguration().voters().stream())
            .map(ReplicaId::nodeId)
            .collect(Collectors.toSet());
    if (!nodeIds.equals(activePeerIds)) {
      activePeerIds = nodeIds;
      onActivePeersChanged.accept(nodeIds);
    }
  }
}
