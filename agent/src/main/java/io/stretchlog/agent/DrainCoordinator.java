package io.stretchlog.agent;

import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's side of the permit protocol: it drains while its permit says so, confirms a
 * withdrawal, and has the controller check once more before it stops. Until its permit drains it, a
 * process that waits for the gate keeps its leaders and clients.
 */
final class DrainCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(DrainCoordinator.class);
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final long REQUEST_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 500;
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  /**
   * A process that needs no last check stops after this many unanswered requests. A deadline
   * instead could pass during a pause, before the process has noticed that its sessions have ended.
   */
  private static final int OPTIONAL_ATTEMPT_COUNT = 3;

  private static final long OPTIONAL_ATTEMPT_MILLIS = 1_000;

  private final EventLoop loop;
  private final Transport transport;
  private final NodeGroups groups;
  private final MetadataSource metadata;
  private final ControllerChannel controllers;
  private final AbsenceDetector detector;
  private final long clientDrainNanos;
  private final long shutdownTimeoutNanos;
  private final StopControl stopControl = new StopControl();
  private final List<Runnable> listeners = new ArrayList<>();
  private BooleanSupplier areClientsDrained = () -> true;
  private boolean isDraining;
  private long drainStartNanos;
  private boolean isStopRequested;
  private long stopRequestNanos;
  private boolean isStopConfirmed;

  /** Holds only while the process need not pass the gate. */
  private boolean isCheckSkipped;

  private String lastRefusal = "";
  private boolean isAcknowledging;
  private boolean isReadingVersion;

  /** An older image may lack a permit that was granted while this process counted as dead. */
  private long requiredVersion;

  DrainCoordinator(
      EventLoop loop,
      Transport transport,
      NodeGroups groups,
      MetadataSource metadata,
      ControllerChannel controllers,
      long clientDrainMillis,
      long shutdownTimeoutMillis) {
    this.loop = loop;
    this.transport = transport;
    this.groups = groups;

    this.metadata = metadata;
    this.controllers = controllers;
    this.clientDrainNanos = TimeUnit.MILLISECONDS.toNanos(clientDrainMillis);
    this.shutdownTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(shutdownTimeoutMillis);
    detector = new AbsenceDetector(loop, () -> requiredVersion = UNKNOWN_VERSION);
    transport.getPeers().forEach(detector::onSessionUp);
    transport.addSessionListener(detector);
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void setClientDrainCondition(BooleanSupplier condition) {
    areClientsDrained = condition;
  }

  StopControl getStopControl() {
    return stopControl;
  }

  boolean isDraining() {
    return isDraining;
  }

  /** Returns whether the node leads no group and its clients have had time to leave. */
  boolean isDrained() {
    return isDraining
        && loop.nanoTime() - drainStartNanos >= clientDrainNanos
        && areClientsDrained.getAsBoolean()
        && groups.getLedGroupCount() == 0;
  }

  /** Returns whether the process will exit after its drain, without another check. */
  boolean isStopping() {
    return isStopRequested && mayStop();
  }

  /** Acts on the current image. Idempotent. */
  void update() {
    Permit permit = findOwnPermit();
    updateDraining(permit);
    // A process that is stopping stays counted: its permit ends when its successor is in sync.
    if (permit != null
        && permit.state() == Permit.State.WITHDRAWING
        && !isStopRequested
        && !isAcknowledging) {
      isAcknowledging = true;
      controllers.callLeader(
          Wire.ControllerRequest.newBuilder()
              .setAcknowledgeWithdrawalPermitId(permit.permitId())
              .build(),
          REQUEST_TIMEOUT_MILLIS,
          response -> isAcknowledging = false);
    }
    if ((requiredVersion == UNKNOWN_VERSION || detector.needsRead()) && !isReadingVersion) {
      readCurrentVersion();
    }
  }

  private void readCurrentVersion() {
    isReadingVersion = true;
    Runnable onRead = detector.startRead();
    controllers.callLeader(
        Wire.ControllerRequest.newBuilder().setConfirmStop(true).setValidateOnly(true).build(),
        REQUEST_TIMEOUT_MILLIS,
        response -> {
          isReadingVersion = false;
          if (MetadataCodec.decodeResult(response).isSuccess()) {
            requiredVersion = response.getVersion();
            onRead.run();
          }
        });
  }

  /** See {@link NodeAgent#prepareToStop}. */
  void prepareToStop(Runnable onReady) {
    isStopRequested = true;
    stopRequestNanos = loop.nanoTime();
    confirmStop(0);
    awaitDrain(onReady);
  }

  /** Asks the controller leader, without limit while the last check is required. */
  private void confirmStop(int unansweredCount) {
    if (stopControl.isGateBypassed()) {
      return;
    }
    Permit permit = findOwnPermit();
    // The grant of a draining permit may be committed, and not have arrived yet.
    boolean isRequired =
        mustPassGate()
            || (permit != null && permit.state().isActive())
            || mayServeUnderUnknownPermit();
    if (!isRequired && unansweredCount >= OPTIONAL_ATTEMPT_COUNT) {
      isCheckSkipped = true;
      return;
    }
    long startNanos = loop.nanoTime();
    controllers.callLeader(
        Wire.ControllerRequest.newBuilder().setConfirmStop(true).build(),
        isRequired ? REQUEST_TIMEOUT_MILLIS : OPTIONAL_ATTEMPT_MILLIS,
        response -> {
          ControllerResult result = MetadataCodec.decodeResult(response);
          if (result.isSuccess()) {
            isStopConfirmed = true;
            return;
          }
          logRefusal(result.message());
          int nextCount =
              isRequired || result.error() == ControllerError.BLOCKED ? 0 : unansweredCount + 1;
          long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNanos);
          loop.scheduleMillis(
              isRequired
                  ? RETRY_DELAY_MILLIS
                  : Math.max(0, OPTIONAL_ATTEMPT_MILLIS - elapsedMillis),
              () -> confirmStop(nextCount));
        });
  }

  private void logRefusal(String refusal) {
    if (!refusal.equals(lastRefusal)) {
      LOGGER.warn(
          "The last check before the stop has not passed: {}. SIGUSR1 stops the node without it",
          refusal);
    }
    lastRefusal = refusal;
  }

  private boolean mayStop() {
    return isStopConfirmed || isCheckSkipped || stopControl.isGateBypassed();
  }

  /** A process without a session with another region is part of no quorum. */
  private boolean mustPassGate() {
    return StopControl.isEveryStopGated(metadata.getImage()) && hasRemotePeer();
  }

  private boolean mayServeUnderUnknownPermit() {
    return metadata.getImage().getVersion() < requiredVersion && hasRemotePeer();
  }

  private boolean hasRemotePeer() {
    String region = transport.getLocalNode().region();
    return transport.getPeers().stream().anyMatch(peer -> !peer.region().equals(region));
  }

  private void awaitDrain(Runnable onReady) {
    if (isCheckSkipped && mustPassGate()) {
      isCheckSkipped = false;
      confirmStop(0);
    }
    updateDraining(findOwnPermit());
    long nowNanos = loop.nanoTime();
    long elapsedNanos = Math.min(nowNanos - stopRequestNanos, nowNanos - drainStartNanos);
    // A broker would await its clients after onReady too, when a reconnection no longer counts.
    boolean awaitsClients = isCheckSkipped && !areClientsDrained.getAsBoolean();
    if (mayStop() && !awaitsClients && (isDrained() || elapsedNanos >= shutdownTimeoutNanos)) {
      onReady.run();
    } else {
      loop.scheduleMillis(POLL_INTERVAL_MILLIS, () -> awaitDrain(onReady));
    }
  }

  private @Nullable Permit findOwnPermit() {
    NodeInfo self = transport.getLocalNode();
    Permit permit = metadata.getImage().findOpenPermit(self.nodeId());
    return permit != null && permit.incarnation() == self.incarnation() ? permit : null;
  }

  private void updateDraining(@Nullable Permit permit) {
    Node node = metadata.getImage().findNode(transport.getLocalNode().nodeId());
    boolean shouldDrain =
        (isStopRequested && (mayStop() || !mustPassGate()))
            || (permit != null && permit.state().requiresDrain())
            || (node != null && node.state() == Node.State.DECOMMISSIONED);
    if (shouldDrain == isDraining) {
      return;
    }
    LOGGER.info(
        "Node {} {} draining", transport.getLocalNode().nodeId(), shouldDrain ? "starts" : "stops");
    isDraining = shouldDrain;
    drainStartNanos = loop.nanoTime();
    groups.getHealth().setDraining(shouldDrain);
    listeners.forEach(Runnable::run);
  }
}
