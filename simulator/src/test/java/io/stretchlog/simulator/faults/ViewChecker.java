package io.stretchlog.simulator.faults;

import io.stretchlog.partition.PartitionHost;
import io.stretchlog.partition.PartitionView;
import io.stretchlog.partition.PublishedReplica;
import io.stretchlog.simulator.SimulatedProcess;
import io.stretchlog.transport.PublicationStage;
import io.stretchlog.transport.SimulatedLoop;
import java.util.Objects;

/** Compares the views that replicas have published with their state, at the end of a batch. */
final class ViewChecker {
  private static final long INTERVAL_MILLIS = 200;

  private final FaultCluster cluster;
  private final LogChecker logs;

  ViewChecker(FaultCluster cluster, LogChecker logs) {
    this.cluster = cluster;
    this.logs = logs;
  }

  void checkPeriodically() {
    cluster.scheduler.scheduleMillis(INTERVAL_MILLIS, this::checkPeriodically);
    for (ClusterNode node : cluster.brokers) {
      if (node.isRunning()) {
        logs.getLogs().forEach(log -> checkAfterBatch(node, node.getProcess(), log.groupId));
      }
    }
  }

  private void checkAfterBatch(ClusterNode node, SimulatedProcess process, long groupId) {
    SimulatedLoop loop = process.getOwnerLoop(groupId);
    loop.executeAfterBatch(
        PublicationStage.CLIENT_LOOPS,
        () -> checkView(node, process.getPartitions(groupId), groupId));
  }

  private static void checkView(ClusterNode node, PartitionHost host, long groupId) {
    PublishedReplica replica = host.getPublishedReplicas().findReplica(groupId);
    PartitionView published = replica == null ? null : replica.findView();
    PartitionView actual = host.findView(groupId);
    // Only a periodic sweep publishes that the disk has become full or has space again.
    boolean isCurrent =
        node.hasFilledDisk && published != null && actual != null
            ? published.logStartOffset() == actual.logStartOffset()
                && published.endOffset() == actual.endOffset()
            : Objects.equals(published, actual);
    Invariant.PUBLISHED_VIEW.check(
        isCurrent, "%s has published %s of group %d, but has %s", node, published, groupId, actual);
  }
}
