package io.stretchlog.controller.move;

import io.stretchlog.admin.Blocker;
import io.stretchlog.controller.gate.BlockerList;
import io.stretchlog.controller.gate.Evidence;
import io.stretchlog.controller.gate.Prober;
import io.stretchlog.controller.inspection.LoadSurvey;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans repairs, and executes moves and the audit's findings in rounds, on the controller leader.
 */
public final class MoveCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveCoordinator.class);
  private static final long ROUND_INTERVAL_MILLIS = 200;
  private static final long PLANNING_INTERVAL_MILLIS = 1_000;
  private static final int MAX_GROUPS_PER_ROUND = 2_000;

  private final EventLoop loop;
  private final MetadataWriter writer;
  private final NodeReports reports;
  private final Prober prober;
  private final LoadSurvey survey;
  private final Map<Long, List<Blocker>> blockersByGroupId = new HashMap<>();

  /** Where the next round starts if the groups do not fit into one. */
  private long nextGroupId;

  private final FailedTargets failedTargets;
  private Set<Integer> waitingBrokerIds = Set.of();
  private long plannedVersion;

  public MoveCoordinator(
      EventLoop loop,
      MetadataWriter writer,
      NodeReports reports,
      Prober prober,
      LoadSurvey survey) {
    this.survey = survey;
    this.loop = loop;
    this.writer = writer;
    this.reports = reports;
    this.prober = prober;
    failedTargets = new FailedTargets(loop);
  }

  public void start() {
    planRepairs();
    runRound();
  }

  public List<Blocker> getBlockers(long groupId) {
    return blockersByGroupId.getOrDefault(groupId, List.of());
  }

  /** Returns the budget for a requested move. The caller repeats a request that is too early. */
  public DiskBudget requireDiskBudget(MetadataImage image) {
    if (!survey.isReady(image)) {
      throw new RequestException(ControllerError.NOT_LEADER, "the replicas are being measured");
    }
    return createDiskBudget(image);
  }

  private DiskBudget createDiskBudget(MetadataImage image) {
    return new DiskBudget(image, reports::getDiskSpace, survey::getStoredBytes);
  }

  private void planRepairs() {
    if (writer.isClosed()) {
      return;
    }
    writer.update((image, delta) -> {
      // Moves and decommissions also depend on the brokers' health, which changes no version.
      if (image.getVersion() != plannedVersion
          || !image.getMovingGroups().isEmpty()
          || image.getNodes().stream()
              .anyMatch(node -> node.state() == Node.State.DECOMMISSIONING)) {
        DiskBudget budget = survey.isReady(image) ? createDiskBudget(image) : null;
        RepairPlanner planner = new RepairPlanner(image, delta, reports, budget, failedTargets);
        planner.planRepairs();
        logWaitingBrokers(planner.getWaitingBrokerIds());
        plannedVersion =
            delta.isEmpty() && image.equals(writer.getCommittedImage()) ? image.getVersion() : 0;
      }
    });
    loop.scheduleMillis(PLANNING_INTERVAL_MILLIS, this::planRepairs);
  }

  private void logWaitingBrokers(Set<Integer> brokerIds) {
    if (!waitingBrokerIds.containsAll(brokerIds)) {
      LOGGER.warn(
          "The decommission of brokers {} waits for a healthy broker of the same region with disk"
              + " space and heap for their replicas",
          brokerIds);
    }
    waitingBrokerIds = brokerIds;
  }

  private void runRound() {
    if (writer.isClosed()) {
      return;
    }
    MetadataImage image = writer.getCommittedImage();
    List<Partition> partitions = selectGroups(image);
    prober.probeGroups(
        image,
        partitions,
        List.of(),
        evidence -> {
          writer.update((pending, delta) -> advanceGroups(pending, delta, partitions, evidence));
          loop.scheduleMillis(ROUND_INTERVAL_MILLIS, this::runRound);
        });
  }

  private List<Partition> selectGroups(MetadataImage image) {
    TreeSet<Long> groupIds = new TreeSet<>();
    image.getMovingGroups().forEach(partition -> groupIds.add(partition.groupId()));
    reports
        .getReports()
        .values()
        .forEach(report -> groupIds.addAll(report.getDriftedGroupIdsList()));
    groupIds.removeIf(groupId -> image.findPartition(groupId) == null);
    blockersByGroupId.keySet().retainAll(groupIds);
    List<Partition> partitions =
        Stream.concat(
                groupIds.tailSet(nextGroupId).stream(), groupIds.headSet(nextGroupId).stream())
            .limit(MAX_GROUPS_PER_ROUND)
            .map(image::getPartition)
            .toList();
    nextGroupId = partitions.isEmpty() ? 0 : partitions.getLast().groupId() + 1;
    return partitions;
  }

  private void advanceGroups(
      MetadataImage image,
      MetadataDelta.Builder delta,
      List<Partition> partitions,
      Evidence evidence) {
    SortedMap<Integer, List<Wire.GroupCommand>> commandsByNodeId = new TreeMap<>();
    for (Partition partition : partitions) {
      // The evidence is newer than this placement only; a command must also rest on a committed
      // one.
      if (!partition.equals(image.findPartition(partition.groupId()))) {
        continue;
      }
      BlockerList blockers = new BlockerList(image);
      MoveStep.Action action =
          MoveStep.decideAction(
              image,
              partition,
              evidence,
              nodeId -> reports.getStatus(nodeId).isDegraded(),
              reports::getObjectAvailability,
              blockers);
      blockersByGroupId.put(partition.groupId(), blockers.toList());
      if (action instanceof MoveStep.UpdatePlacement update) {
        delta.putPartition(update.partition());
      } else if (action instanceof MoveStep.SendCommand send) {
        if (partition.move() == null) {
          LOGGER.warn(
              "Repairing {}, whose Raft configuration differs from its placement {}",
              image.formatName(partition),
              partition.replicas());
        }
        commandsByNodeId
            .computeIfAbsent(send.leaderNodeId(), unused -> new ArrayList<>())
            .add(send.command());
      }
    }
    commandsByNodeId.forEach((nodeId, commands) ->
        prober.sendCommands(
            nodeId,
            commands,
            refusals ->
                refusals.forEach((groupId, reason) ->
                    blockersByGroupId.put(groupId, List.of(Blocker.of(reason, nodeId))))));
  }
}
