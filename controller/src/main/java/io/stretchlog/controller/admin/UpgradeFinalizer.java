package io.stretchlog.controller.admin;

import io.stretchlog.admin.UpgradeStatus;
import io.stretchlog.admin.UpgradeStatus.State;
import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Raises the feature level in two commits. The first makes every node raise its directory's format
 * version; the second, once all have reported that, raises the level. So a node that returns to the
 * previous release meanwhile stops the upgrade, and never meets a message or an entry of the new
 * level. See journal/feature-level.md.
 */
public final class UpgradeFinalizer {
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** Below the timeout of a forwarded admin request. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

  private final EventLoop loop;
  private final MetadataWriter writer;
  private final NodeReports reports;

  public UpgradeFinalizer(EventLoop loop, MetadataWriter writer, NodeReports reports) {
    this.loop = loop;
    this.writer = writer;
    this.reports = reports;
  }

  /** Describes the upgrade to this release's highest level. */
  public static UpgradeStatus describeUpgrade(MetadataImage image, NodeReports reports) {
    Map<String, List<Integer>> nodeIdsByRelease = new TreeMap<>();
    Map<String, List<Integer>> nodeIdsByBlocker = new TreeMap<>();
    for (Node node : image.getNodes()) {
      Wire.ReleaseReport release = findRelease(reports, node);
      if (release != null) {
        nodeIdsByRelease
            .computeIfAbsent(release.getVersion(), _ -> new ArrayList<>())
            .add(node.nodeId());
      }
      String blocker = findBlocker(image, node, reports.findReport(node.nodeId()));
      if (blocker != null) {
        nodeIdsByBlocker.computeIfAbsent(blocker, _ -> new ArrayList<>()).add(node.nodeId());
      }
    }
    return new UpgradeStatus(
        getState(image, !nodeIdsByBlocker.isEmpty()),
        image.getFeatureLevel(),
        Release.getMinVersion(Math.min(image.getTargetFeatureLevel(), FeatureLevel.MAX_SUPPORTED)),
        nodeIdsByRelease,
        nodeIdsByBlocker.entrySet().stream()
            .map(entry -> "nodes " + entry.getValue() + " " + entry.getKey())
            .toList());
  }

  /** Answers when the level has risen. A repeated call continues an interrupted one. */
  void finalizeUpgrade(AdminCall call) {
    call.requireAuthority(null);
    advanceUpgrade(call, loop.nanoTime() + TIMEOUT_NANOS);
  }

  private void advanceUpgrade(AdminCall call, long deadlineNanos) {
    writer.update(
        call.getActor(),
        (image, delta) -> computeNextStep(image, delta, deadlineNanos),
        result -> {
          UpgradeStatus status = describeUpgrade(writer.getCommittedImage(), reports);
          if (!result.isSuccess()) {
            call.fail(result);
          } else if (status.state() == State.FINALIZED) {
            call.respond(status);
          } else {
            loop.scheduleMillis(POLL_INTERVAL_MILLIS, () -> advanceUpgrade(call, deadlineNanos));
          }
        });
  }

  private void computeNextStep(
      MetadataImage image, MetadataDelta.Builder delta, long deadlineNanos) {
    UpgradeStatus status = describeUpgrade(image, reports);
    String blockers = String.join("; ", status.blockers());
    switch (status.state()) {
      case IN_PROGRESS ->
          throw new RequestException(
              ControllerError.BLOCKED, "cannot finalize the upgrade: " + blockers);
      case READY_TO_FINALIZE -> delta.setTargetFeatureLevel(FeatureLevel.MAX_SUPPORTED);
      case FINALIZING -> {
        if (blockers.isEmpty()) {
          delta.setFeatureLevel(FeatureLevel.MAX_SUPPORTED);
        } else if (loop.nanoTime() - deadlineNanos > 0) {
          throw new RequestException(
              ControllerError.BLOCKED,
              "the feature level is still %d: %s. Run every node on release %s or later, and finalize again"
                  .formatted(status.featureLevel(), blockers, status.minRelease()));
        }
      }
      case FINALIZED -> {}
    }
  }

  private static State getState(MetadataImage image, boolean isBlocked) {
    if (image.getFeatureLevel() >= FeatureLevel.MAX_SUPPORTED) {
      return State.FINALIZED;
    }
    if (image.getTargetFeatureLevel() >= FeatureLevel.MAX_SUPPORTED) {
      return State.FINALIZING;
    }
    return isBlocked ? State.IN_PROGRESS : State.READY_TO_FINALIZE;
  }

  private static Wire.@Nullable ReleaseReport findRelease(NodeReports reports, Node node) {
    Wire.NodeReport report = reports.findReport(node.nodeId());
    return report == null ? null : report.getRelease();
  }

  private static @Nullable String findBlocker(
      MetadataImage image, Node node, Wire.@Nullable NodeReport report) {
    if (image.getFeatureLevel() >= FeatureLevel.MAX_SUPPORTED) {
      return null;
    }
    if (report == null) {
      return node.state() == Node.State.DECOMMISSIONED
          ? null
          : "have not reported (start them, or decommission brokers that are gone)";
    }
    Wire.ReleaseReport release = report.getRelease();
    if (release.getMaxFeatureLevel() < FeatureLevel.MAX_SUPPORTED) {
      return "run release " + release.getVersion();
    }
    if (image.getTargetFeatureLevel() < FeatureLevel.MAX_SUPPORTED) {
      if (report.getExposesAdminTokens()) {
        return "serve the admin API over HTTP outside loopback (set controller.admin_tls)";
      }
      // The permit may belong to a rollback.
      return image.findOpenPermit(node.nodeId()) == null ? null : "have an open permit";
    }
    return release.getPreparedFeatureLevel() < FeatureLevel.MAX_SUPPORTED
        ? "have not raised their format version"
        : null;
  }
}
