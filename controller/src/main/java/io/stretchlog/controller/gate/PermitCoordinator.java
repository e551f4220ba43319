package io.stretchlog.controller.gate;

import io.stretchlog.admin.Blocker;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.agent.StopControl;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves permits through the gate, on the controller leader. Each round selects permits from the
 * committed image and starts a probe of each one's groups; the decision is made on the pending
 * image when that probe ends. Evidence is therefore newer than the request, and each decision
 * counts all earlier ones. Everything that safety depends on is in the log, so a successor simply
 * continues.
 *
 * <p>A permit that is queued behind others costs no work per group, and no task handles the
 * evidence of more than one node.
 */
public final class PermitCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(PermitCoordinator.class);
  private static final long ROUND_INTERVAL_MILLIS = 100;

  /** Lengthens the pause after a large probe, to bound the load that a blocked permit causes. */
  private static final int PROBED_GROUPS_PER_PAUSE_MILLI = 2;

  private static final long MAX_PAUSE_MILLIS = 1_000;

  /**
   * A drain or grant that has been blocked for this long is undone, and no longer blocks others.
   */
  private static final long MAX_BLOCKED_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final MetadataWriter writer;
  private final NodeReports reports;
  private final Prober prober;
  private final StopGate gate;
  private final PermitLeases leases;
  private final Map<Long, List<Blocker>> blockersByPermitId = new HashMap<>();
  private final Map<Long, Long> drainBlockedSinceNanos = new HashMap<>();

  /** By waiting permit, the round in which evidence last blocked it. Others are examined first. */
  private final Map<Long, Long> blockedRounds = new HashMap<>();

  /** The permits whose probe, or the pause after it, has not ended. */
  private final Set<Long> busyPermitIds = new HashSet<>();

  // Separate, because the two images differ while moves are being committed.
  private final PlacementIndex committedPlacements = new PlacementIndex();
  private final PlacementIndex pendingPlacements = new PlacementIndex();

  private long roundCount;

  public PermitCoordinator(
      EventLoop loop, MetadataWriter writer, NodeReports reports, Prober prober, Tuning tuning) {
    this.loop = loop;
    this.writer = writer;
    this.reports = reports;
    this.prober = prober;
    leases = new PermitLeases(loop, writer::getCommittedImage);
    gate = new StopGate(reports, tuning.get(Settings.CONTROLLER_MAX_STOPPED_PERCENT));
  }

  public void start() {
    runRound();
  }

  public List<Blocker> getBlockers(long permitId) {
    return blockersByPermitId.getOrDefault(permitId, List.of());
  }

  /** Records that the permit's requester has polled or repeated its request. */
  public void renewLease(long permitId) {
    leases.renewLease(PermitChanges.requirePermit(writer.getCommittedImage(), permitId));
  }

  /** See {@link PermitChanges#requestPermit}. */
  public long requestPermit(
      MetadataImage image, MetadataDelta.Builder delta, PermitRequest request) {
    return PermitChanges.requestPermit(image, delta, request, reports, loop.currentTimeMillis());
  }

  /** See {@link PermitChanges#requireNoRemoval}. */
  public void requireNoRemoval(MetadataImage image, int brokerId) {
    PermitChanges.requireNoRemoval(image, brokerId, reports);
  }

  /** See {@link PermitChanges#revokePermit}. */
  public void revokePermit(Actor actor, long permitId, Consumer<ControllerResult> callback) {
    writer.update(
        actor,
        (image, delta) -> {
          Permit permit = PermitChanges.requirePermit(image, permitId);
          PermitChanges.revokePermit(image, delta, permit, reports);
        },
        callback);
  }

  /**
   * Decides whether {@code process}, which has received SIGTERM, may exit now. It repeats the call
   * until that succeeds. From feature level 2, the call requests a permit if the process has none.
   *
   * @param isReadOnly whether only to make the version in the response current
   */
  public void confirmStop(
      NodeInfo process, boolean isReadOnly, Consumer<ControllerResult> callback) {
    writer.confirmRead(result -> {
      MetadataImage image = writer.getPendingImage();
      Permit permit = image.findOpenPermit(process.nodeId());
      if (!result.isSuccess() || isReadOnly) {
        callback.accept(result);
      } else if (permit != null
          && permit.incarnation() == process.incarnation()
          && permit.needsLastCheck()) {
        leases.renewLease(permit);
        // A process that has received SIGTERM acknowledges a withdrawal only by failing this.
        runLastCheck(Actor.ofNode(process), permit, true, callback);
      } else if (!SignalledStops.needsPermit(image, process)) {
        callback.accept(result);
      } else if (SignalledStops.findRegionReservation(image, process.region()) != null) {
        runLastCheckUnderReservation(process, callback);
      } else {
        requestOwnPermit(process, callback);
      }
    });
  }

  /** Records or renews the request of {@code process}, and answers with what it waits for. */
  private void requestOwnPermit(NodeInfo process, Consumer<ControllerResult> callback) {
    writer.update(
        Actor.ofNode(process),
        (image, delta) -> requestPermit(image, delta, SignalledStops.createRequest(image, process)),
        result -> {
          Permit permit = writer.getCommittedImage().findOpenPermit(process.nodeId());
          if (!result.isSuccess()) {
            callback.accept(result);
          } else if (permit == null) {
            callback.accept(
                new ControllerResult(ControllerError.BLOCKED, "its permit has been withdrawn"));
          } else {
            leases.renewLease(permit);
            callback.accept(SignalledStops.describeWait(permit, getBlockers(permit.permitId())));
          }
        });
  }

  /**
   * Records no further permit. The reservation excludes the other regions, and once it has ended,
   * the process's own probe responses do.
   */
  private void runLastCheckUnderReservation(NodeInfo process, Consumer<ControllerResult> callback) {
    probeNode(
        writer.getCommittedImage(),
        process.nodeId(),
        evidence ->
            writer.update(
                Actor.ofNode(process),
                (image, _) ->
                    decideLastCheck(image, SignalledStops.derivePermit(image, process), evidence),
                callback));
  }

  /**
   * Runs the last check of a granted permit, and makes it {@code STOPPING}. Success tells the
   * caller to stop the node now, so every call is decided on new evidence.
   */
  public void confirmPermit(Actor actor, long permitId, Consumer<ControllerResult> callback) {
    Permit permit = PermitChanges.requirePermit(writer.getCommittedImage(), permitId);
    leases.renewLease(permit);
    requireGrant(permit, false);
    runLastCheck(actor, permit, false, callback);
  }

  private void runLastCheck(
      Actor actor,
      Permit granted,
      boolean overridesWithdrawal,
      Consumer<ControllerResult> callback) {
    probeNode(
        writer.getCommittedImage(),
        granted.nodeId(),
        evidence ->
            writer.update(
                actor,
                (image, delta) -> {
                  Permit permit = PermitChanges.requirePermit(image, granted.permitId());
                  requireGrant(permit, overridesWithdrawal);
                  delta.putPermit(decideLastCheck(image, permit, evidence));
                },
                result -> {
                  if (result.error() == ControllerError.BLOCKED) {
                    handleFailedLastCheck(granted, overridesWithdrawal);
                  }
                  callback.accept(result);
                }));
  }

  /**
   * A scheduler can withdraw a grant that blocks the repair that it waits for, but a signalled
   * process cannot. Nor may a broker stay drained while its region needs it, or delay the restart
   * of a degraded peer.
   */
  private void handleFailedLastCheck(Permit permit, boolean isSignalled) {
    MetadataImage image = writer.getPendingImage();
    if (isRevocableGrant(permit)) {
      BlockerList blockers = new BlockerList(image);
      gate.checkCapacity(image, permit, false, blockers);
      gate.checkDegradedPeers(
          image, permit, false, pendingPlacements.getNodeGroups(image, permit.nodeId()), blockers);
      if (isSignalled || !blockers.isEmpty()) {
        requeueIfBlockedTooLong(permit);
      }
    } else if (permit.state() == Permit.State.WITHDRAWING && StopControl.isEveryStopGated(image)) {
      // Only the process itself asks in this state. It will request another permit.
      changeState(permit, Permit.State.WITHDRAWN);
    }
  }

  private boolean isRevocableGrant(Permit permit) {
    return permit.state() == Permit.State.GRANTED && leases.isLateStopGated(permit);
  }

  private static void requireGrant(Permit permit, boolean overridesWithdrawal) {
    String description = "permit " + permit.permitId() + " is " + permit.state();
    if (permit.state().isUngranted()) {
      throw new RequestException(ControllerError.BLOCKED, description + ", not GRANTED");
    }
    if (!permit.needsLastCheck()
        || (permit.state() == Permit.State.WITHDRAWING && !overridesWithdrawal)) {
      throw new RequestException(
          ControllerError.CONFLICT, description + "; the node must not be stopped under it");
    }
  }

  private Permit decideLastCheck(MetadataImage image, Permit permit, Evidence evidence) {
    BlockerList blockers = new BlockerList(image);
    // The reports may be older than the resumption of a hung process.
    boolean isExempt = gate.isExempt(image, permit) && !evidence.showsAlive(permit.nodeId());
    if (!isExempt) {
      gate.checkOtherRegions(image, permit, blockers);
      PlacementIndex.NodeGroups nodeGroups =
          pendingPlacements.getNodeGroups(image, permit.nodeId());
      gate.checkEvidence(image, permit, nodeGroups.groups(), evidence, blockers);
      // A grant that is derived from a reservation has that permit's id, and is not recorded.
      boolean isRevocable =
          isRevocableGrant(permit) && permit.equals(image.findPermit(permit.permitId()));
      gate.checkDegradedPeers(image, permit, !isRevocable, nodeGroups, blockers);
      if (!SignalledStops.isRegionStop(image, permit)) {
        gate.checkCapacity(image, permit, !isRevocable, blockers);
      }
    }
    blockersByPermitId.put(permit.permitId(), blockers.toList());
    blockers.throwIfBlocked();
    return permit.withState(Permit.State.STOPPING).withExemption(isExempt);
  }

  private void runRound() {
    if (writer.isClosed()) {
      return;
    }
    roundCount++;
    MetadataImage image = writer.getCommittedImage();
    Set<Long> openIds =
        image.getOpenPermits().stream().map(Permit::permitId).collect(Collectors.toSet());
    Stream.of(blockersByPermitId, drainBlockedSinceNanos, blockedRounds)
        .forEach(map -> map.keySet().retainAll(openIds));
    leases.retainLeases(openIds);
    if (roundCount == 1
        || image.getOpenPermits().stream().noneMatch(permit -> permit.state().isActive())) {
      gate.startBatch(image);
    }
    for (Permit permit : selectPermits(image)) {
      if (busyPermitIds.add(permit.permitId())) {
        probeNode(image, permit.nodeId(), evidence -> decidePermit(permit, evidence));
      }
    }
    loop.scheduleMillis(ROUND_INTERVAL_MILLIS, this::runRound);
  }

  private void probeNode(MetadataImage image, int nodeId, Consumer<Evidence> callback) {
    prober.probeGroups(
        image,
        committedPlacements.getNodeGroups(image, nodeId).groups(),
        List.of(nodeId),
        callback);
  }

  /** Makes the decisions that need no probe, and returns the permits that need one. */
  private List<Permit> selectPermits(MetadataImage image) {
    List<Permit> selected = new ArrayList<>();
    List<Permit> admissible = new ArrayList<>();
    for (Permit permit : image.getOpenPermits()) {
      Node node = image.getNode(permit.nodeId());
      boolean isUngranted = permit.state().isUngranted();
      leases.adoptRequest(permit);
      if (isAbandoned(permit)) {
        expireRequest(permit);
      } else if (permit.state() == Permit.State.WAITING && leases.needsRenewal(permit)) {
        blockersByPermitId.put(
            permit.permitId(),
            List.of(Blocker.of("its requester has not polled it", Groups.NO_NODE)));
      } else if (isUngranted && gate.isExempt(image, permit)) {
        changeState(permit, Permit.State.GRANTED);
      } else if (!isUngranted && PermitChanges.isRemoved(node, reports)) {
        endPermitOfRemovedBroker(permit);
      } else if (permit.state() == Permit.State.WITHDRAWING
          && (permit.isRestart() || leases.isLateStopGated(permit))
          && reports.isDead(node)) {
        // A restart's scheduler confirms before every signal, so none is pending.
        changeState(permit, Permit.State.WITHDRAWN);
      } else if (permit.state() == Permit.State.DRAINING
          || (permit.state() == Permit.State.RECOVERING && checkStartup(image, permit))) {
        selected.add(permit);
      } else if (permit.state() == Permit.State.WAITING && checkWithoutProbe(image, permit)) {
        admissible.add(permit);
      }
    }
    selected.addAll(chooseWaitingPermits(image, admissible));
    return selected;
  }

  /** No new process will release the permit. A grant stays while its requester may confirm it. */
  private void endPermitOfRemovedBroker(Permit permit) {
    if (permit.isRestart() || permit.state() == Permit.State.WITHDRAWING) {
      changeState(permit, Permit.State.WITHDRAWN);
    } else if (permit.state() != Permit.State.GRANTED) {
      changeState(permit, Permit.State.RELEASED);
    } else {
      leases.startLease(permit);
      if (leases.isExpired(permit)) {
        expireRequest(permit);
      }
    }
  }

  /** Below level 2, the withdrawal of an unreachable node's grant might never end. */
  private boolean isAbandoned(Permit permit) {
    return leases.isExpired(permit)
        && (permit.state().isUngranted()
            || (permit.state() == Permit.State.GRANTED
                && (leases.isLateStopGated(permit) || reports.isReachable(permit.nodeId()))));
  }

  private void expireRequest(Permit permit) {
    if (permit.rollingRestartId() != 0) {
      requeueRollingRestart(permit);
      return;
    }
    writer.update((image, delta) -> {
      if (permit.equals(image.findPermit(permit.permitId()))) {
        LOGGER.info(
            "Permit {} of node {} expires: its requester has stopped polling",
            permit.permitId(),
            permit.nodeId());
        PermitChanges.recordWithdrawal(delta, permit.withExpiry());
      }
    });
  }

  /**
   * No node may be skipped, so the requests of a region whose scheduler has not used {@code
   * expired} queue again, all at once and behind those of the other regions.
   */
  private void requeueRollingRestart(Permit expired) {
    for (Permit permit : writer.getCommittedImage().getOpenPermits()) {
      if (permit.rollingRestartId() == expired.rollingRestartId()
          && permit.region().equals(expired.region())) {
        blockedRounds.put(permit.permitId(), roundCount);
        if (permit.state() == Permit.State.DRAINING || permit.state() == Permit.State.GRANTED) {
          changeState(permit, Permit.State.WAITING);
        }
      }
    }
  }

  /** Returns whether the new process reports that it serves; otherwise records that blocker. */
  private boolean checkStartup(MetadataImage image, Permit permit) {
    if (reports.isUp(permit.nodeId())) {
      return true;
    }
    BlockerList blockers = new BlockerList(image);
    gate.checkRelease(image, permit, List.of(), new Evidence(), blockers);
    blockersByPermitId.put(permit.permitId(), blockers.toList());
    return false;
  }

  /** Returns whether only evidence can block a waiting permit; otherwise records its blockers. */
  private boolean checkWithoutProbe(MetadataImage image, Permit permit) {
    BlockerList blockers = new BlockerList(image);
    gate.checkOtherRegions(image, permit, blockers);
    gate.checkAdmission(image, permit, blockers);
    PlacementIndex.NodeGroups nodeGroups =
        committedPlacements.getNodeGroups(image, permit.nodeId());
    gate.checkReachability(image, permit, nodeGroups, blockers);
    gate.checkDegradedPeers(image, permit, false, nodeGroups, blockers);
    if (!blockers.isEmpty()) {
      blockersByPermitId.put(permit.permitId(), blockers.toList());
    }
    return blockers.isEmpty();
  }

  /** Returns as many permits of one region as could start to drain. */
  private List<Permit> chooseWaitingPermits(MetadataImage image, List<Permit> admissible) {
    if (admissible.isEmpty()) {
      return List.of();
    }
    admissible.sort(
        Comparator.comparing(permit -> blockedRounds.getOrDefault(permit.permitId(), 0L)));
    String region = admissible.getFirst().region();
    long activeBrokerCount =
        image.getOpenPermits().stream()
            .filter(
                permit -> permit.state().isActive() && image.getNode(permit.nodeId()).isBroker())
            .count();
    // Controllers and decommissioned brokers are admissible beyond the limit.
    return admissible.stream()
        .filter(permit -> permit.region().equals(region))
        .limit(Math.max(1, gate.getConcurrencyLimit(image, region) - activeBrokerCount))
        .toList();
  }

  private void decidePermit(Permit permit, Evidence evidence) {
    MetadataImage image = writer.getPendingImage();
    List<Partition> partitions = pendingPlacements.getNodeGroups(image, permit.nodeId()).groups();
    loop.scheduleMillis(
        Math.min(MAX_PAUSE_MILLIS, partitions.size() / PROBED_GROUPS_PER_PAUSE_MILLI),
        () -> busyPermitIds.remove(permit.permitId()));
    if (!permit.equals(image.findPermit(permit.permitId()))) {
      return;
    }
    BlockerList blockers = new BlockerList(image);
    if (permit.state() == Permit.State.RECOVERING) {
      gate.checkRelease(image, permit, partitions, evidence, blockers);
      if (blockers.isEmpty()) {
        changeState(permit, Permit.State.RELEASED);
      }
    } else {
      gate.checkOtherRegions(image, permit, blockers);
      gate.checkEvidence(image, permit, partitions, evidence, blockers);
      if (permit.state() == Permit.State.WAITING) {
        decideWaitingPermit(image, permit, blockers);
      } else {
        gate.checkDegradedPeers(
            image,
            permit,
            false,
            pendingPlacements.getNodeGroups(image, permit.nodeId()),
            blockers);
        decideDrainingPermit(permit, evidence, blockers);
      }
    }
    blockersByPermitId.put(permit.permitId(), blockers.toList());
  }

  private void decideWaitingPermit(MetadataImage image, Permit permit, BlockerList blockers) {
    if (!blockers.isEmpty()) {
      blockedRounds.put(permit.permitId(), roundCount);
      return;
    }
    gate.checkAdmission(image, permit, blockers);
    if (blockers.isEmpty()) {
      changeState(permit, Permit.State.DRAINING);
    }
  }

  private void decideDrainingPermit(Permit permit, Evidence evidence, BlockerList blockers) {
    if (!blockers.isEmpty()) {
      requeueIfBlockedTooLong(permit);
      return;
    }
    drainBlockedSinceNanos.remove(permit.permitId());
    Wire.AgentResponse response = evidence.findResponse(permit.nodeId());
    // A node with a full disk cannot store its permit, and has lost its leaders and clients anyway.
    if (response == null || response.getIsDrained() || reports.isDiskFull(permit.nodeId())) {
      // Without a response, the evidence check has passed only because the node is dead.
      changeState(permit, Permit.State.GRANTED);
    } else {
      blockers.addNode(permit.nodeId(), "is handing over its leaders and clients", null);
    }
  }

  private void requeueIfBlockedTooLong(Permit permit) {
    long sinceNanos =
        drainBlockedSinceNanos.computeIfAbsent(permit.permitId(), _ -> loop.nanoTime());
    if (loop.nanoTime() - sinceNanos > MAX_BLOCKED_DRAIN_NANOS) {
      changeState(permit, Permit.State.WAITING);
    }
  }

  /** Does nothing if the permit has changed since it was selected, for example by a withdrawal. */
  private void changeState(Permit permit, Permit.State state) {
    writer.update((image, delta) -> {
      if (permit.equals(image.findPermit(permit.permitId()))) {
        LOGGER.info(
            "Permit {} of node {} changes from {} to {}",
            permit.permitId(),
            permit.nodeId(),
            permit.state(),
            state);
        blockersByPermitId.remove(permit.permitId());
        drainBlockedSinceNanos.remove(permit.permitId());
        delta.putPermit(permit.withState(state));
      }
    });
  }
}
