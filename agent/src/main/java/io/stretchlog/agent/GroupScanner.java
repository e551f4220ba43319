package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Describes the groups of one loop that this node leads, for the node's periodic report. It
 * examines, in slices, only the groups that have changed, and all of them when a placement has.
 */
final class GroupScanner {
  private static final int GROUPS_PER_SLICE = 512;

  /** The audit must not depend on change tracking alone. */
  private static final int SCANS_PER_FULL_SCAN = 30;

  private record LedGroup(
      long commitIndex,
      long newEntryCount,
      Wire.@Nullable LaggingGroup lagging,
      boolean isMisplaced,
      boolean isDrifted) {}

  private final EventLoop loop;
  private final Groups groups;

  private final Supplier<MetadataImage> images;
  private final int localNodeId;
  private final SortedMap<Long, LedGroup> ledGroups = new TreeMap<>();

  /** Groups whose commit index has advanced: the next scan compares their followers with it. */
  private final List<Long> advancedGroupIds = new ArrayList<>();

  private MetadataImage scannedImage = MetadataImage.EMPTY;
  private long scanCount;

  GroupScanner(EventLoop loop, Groups groups, Supplier<MetadataImage> images, int localNodeId) {

    this.loop = loop;
    this.groups = groups;

    this.images = images;
    this.localNodeId = localNodeId;
  }

  /** Passes a report with the group fields set. Only one scan may run at a time. */
  void scanGroups(Consumer<Wire.NodeReport.Builder> callback) {
    List<Long> localGroupIds = groups.listOpenGroupIds();
    Set<Long> groupIds = groups.pollChangedGroupIds();
    groupIds.addAll(advancedGroupIds);
    advancedGroupIds.clear();
    MetadataImage image = images.get();
    if (scanCount++ % SCANS_PER_FULL_SCAN == 0 || !image.sharesPlacementsWith(scannedImage)) {
      scannedImage = image;
      groupIds.addAll(localGroupIds);
    }
    scanSlice(
        groupIds.iterator(),
        Wire.NodeReport.newBuilder().setReplicaCount(localGroupIds.size()),
        callback);
  }

  private void scanSlice(
      Iterator<Long> groupIds,
      Wire.NodeReport.Builder report,
      Consumer<Wire.NodeReport.Builder> callback) {
    for (int count = 0; count < GROUPS_PER_SLICE && groupIds.hasNext(); count++) {
      long groupId = groupIds.next();
      GroupStatus status =
          groups.getLeaderNodeId(groupId) == localNodeId ? groups.getStatus(groupId) : null;
      if (status != null && status.isLeader()) {
        ledGroups.put(groupId, examineLedGroup(groupId, status));
      } else {
        removeLedGroup(groupId, report);
      }
    }
    if (groupIds.hasNext()) {
      loop.scheduleMillis(1, () -> scanSlice(groupIds, report, callback));
    } else {
      ledGroups.forEach((groupId, group) -> addLedGroup(groupId, group, report));
      callback.accept(report.addAllStoppedGroupIds(groups.listStoppedGroupIds()));
    }
  }

  private void removeLedGroup(long groupId, Wire.NodeReport.Builder report) {
    LedGroup previous = ledGroups.remove(groupId);
    if (previous == null || groups.findIdentity(groupId) == null) {
      return;
    }
    int leaderNodeId = groups.getLeaderNodeId(groupId);
    report.putHandedOverGroups(
        groupId, leaderNodeId == Groups.NO_NODE ? localNodeId : leaderNodeId);
    if (previous.lagging() != null) {
      report.addLaggingGroups(previous.lagging());
    }
  }

  /** A follower below the commit index of the previous scan is out of sync. */
  private LedGroup examineLedGroup(long groupId, GroupStatus status) {
    LedGroup previous = ledGroups.get(groupId);
    if (previous == null || previous.commitIndex() != status.commitIndex()) {
      advancedGroupIds.add(groupId);
    }
    Wire.LaggingGroup.Builder lagging = null;
    boolean isOnlyBackfilling = true;
    for (GroupStatus.ReplicaProgress member : status.replicas()) {
      boolean followsTail =
          member.isConnected()
              && member.matchIndex() >= (previous == null ? 1 : previous.commitIndex());
      if ((!followsTail || member.gapFreeIndex() != member.matchIndex())
          && (status.voters().contains(member.replica())
              || status.outgoingVoters().contains(member.replica()))) {
        lagging = lagging == null ? Wire.LaggingGroup.newBuilder().setGroupId(groupId) : lagging;
        isOnlyBackfilling &= followsTail;
        lagging.addNodeIds(member.replica().nodeId()).setIsOnlyBackfilling(isOnlyBackfilling);
      }
    }
    Partition partition = images.get().findPartition(groupId);
    return new LedGroup(
        status.commitIndex(),
        previous == null ? 0 : status.commitIndex() - previous.commitIndex(),
        lagging == null ? null : lagging.build(),
        !Partition.hasOnePerRegion(status.voters()),
        partition != null && partition.move() == null && !matchesPlacement(status, partition));
  }

  private static void addLedGroup(long groupId, LedGroup group, Wire.NodeReport.Builder report) {
    report.addLedGroupIds(groupId).addLedEntryCounts(group.newEntryCount());
    if (group.lagging() != null) {
      report.addLaggingGroups(group.lagging());
    }
    if (group.isMisplaced()) {
      report.addMisplacedGroupIds(groupId);
    }
    if (group.isDrifted()) {
      report.addDriftedGroupIds(groupId);
    }
  }

  private static boolean matchesPlacement(GroupStatus status, Partition partition) {
    return status.learners().isEmpty()
        && status.outgoingVoters().isEmpty()
        && status.voters().size() == partition.replicas().size()
        && status.voters().containsAll(partition.replicas());
  }
}
