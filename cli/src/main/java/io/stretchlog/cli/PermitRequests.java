package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Permit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Requests a permit and follows it, withdrawing it if the command ends first. */
final class PermitRequests {
  static final String WITHDRAWN_RESTART_HINT =
      ". A supervisor withdraws restarts while its configuration file or the node's credentials"
          + " are unusable: see 'supervisor status' and its log";

  /** A condition that is checked before each confirmation; it throws if the node must not stop. */
  interface LastCheck {
    void run(ClusterAdmin admin) throws IOException, InterruptedException;
  }

  /** {@code isShared} is true for a restart that an earlier command has requested. */
  private record RecordedRequest(PermitInfo permit, boolean isShared) {}

  private final ClusterOptions cluster;
  private final Output output;
  private final LastCheck lastCheck;

  PermitRequests(ClusterOptions cluster, Output output) {
    this(cluster, output, _ -> {});
  }

  PermitRequests(ClusterOptions cluster, Output output, LastCheck lastCheck) {
    this.cluster = cluster;
    this.output = output;
    this.lastCheck = lastCheck;
  }

  /** Has the node's supervisor restart it, and returns once it is in sync. */
  PermitInfo restartNode(int nodeId, @Nullable Duration timeout)
      throws IOException, InterruptedException {
    return awaitState(
        new PermitRequest(nodeId, false, true, "stretchlog broker restart"),
        Permit.State.RELEASED,
        timeout);
  }

  /** Returns once the last check has passed and the caller must stop the node. */
  PermitInfo acquirePermit(int nodeId, boolean wipesDisk, String reason, @Nullable Duration timeout)
      throws IOException, InterruptedException {
    return awaitState(
        new PermitRequest(nodeId, wipesDisk, false, reason), Permit.State.STOPPING, timeout);
  }

  static String describe(PermitInfo permit) {
    String state =
        switch (permit.state()) {
          case GRANTED ->
              permit.isRestart()
                  ? "granted; waiting for the supervisor of region " + permit.region()
                  : "granted";
          case RECOVERING -> "restarted; catching up";
          default -> permit.state().name().toLowerCase(Locale.ROOT);
        };
    return "node "
        + permit.nodeId()
        + ": "
        + state
        + (permit.blockers().isEmpty() ? "" : "; blocked by: " + permit.describeBlockers());
  }

  private PermitInfo awaitState(
      PermitRequest request, Permit.State expected, @Nullable Duration timeout)
      throws IOException, InterruptedException {
    Progress progress = new Progress(output, timeout);
    try (ClusterAdmin admin = cluster.connect()) {
      while (true) {
        PermitInfo permit =
            followPermit(admin, recordRequest(admin, request, progress), expected, progress);
        if (permit.state() == expected) {
          return permit;
        }
        if (!permit.isExpired()) {
          throw new CommandException(
              "permit "
                  + permit.permitId()
                  + " ended early: "
                  + describe(permit)
                  + (request.isRestart() ? WITHDRAWN_RESTART_HINT : ""));
        }
      }
    }
  }

  /** Polls until the permit is final, or until a confirmation makes it {@code expected}. */
  private PermitInfo followPermit(
      ClusterAdmin admin, RecordedRequest recorded, Permit.State expected, Progress progress)
      throws IOException, InterruptedException {
    PermitInfo permit = recorded.permit();
    long permitId = permit.permitId();
    try (AbortAction abort = new AbortAction(output, () -> withdraw(recorded))) {
      String state = describe(permit);
      while (!permit.state().isFinal()) {
        if (progress.isExpired()) {
          throw new CommandException("timed out after " + progress.formatElapsed() + ": " + state);
        }
        progress.reportAndPause(state);
        try {
          // Read first: a grant may have expired since the last attempt.
          permit = admin.callOnce(client -> client.getPermit(permitId));
          if (expected == Permit.State.STOPPING
              && (permit.state() == Permit.State.GRANTED || permit.state() == expected)) {
            lastCheck.run(admin);
            permit = admin.callOnce(client -> client.confirmPermit(permitId));
            break;
          }
          state = describe(permit);
          HungControllers.killIfHung(cluster, admin, permit);
        } catch (IOException e) {
          state = "node " + permit.nodeId() + ": " + getRetriableMessage(e);
        }
      }
      abort.disarm();
    }
    return permit;
  }

  /** Waits until the controller has recorded {@code request}, and not another requester's. */
  private RecordedRequest recordRequest(
      ClusterAdmin admin, PermitRequest request, Progress progress)
      throws IOException, InterruptedException {
    admin.checkConnection();
    // Kept while a request's outcome is unknown, because that request may have created a permit.
    List<PermitInfo> earlierPermits = null;
    while (true) {
      String obstacle;
      try {
        if (earlierPermits == null) {
          earlierPermits =
              request.isRestart() ? admin.callOnce(AdminClient::listPermits) : List.of();
        }
        PermitInfo permit = admin.callOnce(client -> client.requestPermit(request));
        boolean hasStopped =
            permit.state() == Permit.State.RECOVERING || permit.state() == Permit.State.WITHDRAWING;
        if (permit.reason().equals(request.reason())
            && permit.wipesDisk() == request.wipesDisk()
            && !hasStopped) {
          return new RecordedRequest(
              permit,
              earlierPermits.stream().anyMatch(earlier -> earlier.permitId() == permit.permitId()));
        }
        earlierPermits = null;
        obstacle =
            "permit "
                + permit.permitId()
                + " ("
                + permit.reason()
                + ") is still open for "
                + describe(permit);
      } catch (IOException e) {
        obstacle = getRetriableMessage(e);
        if (!ClusterAdmin.isUnavailable(e)) {
          earlierPermits = null;
        }
      }
      if (progress.isExpired()) {
        throw new CommandException(
            "timed out after "
                + progress.formatElapsed()
                + ": "
                + obstacle
                + ". Check 'stretchlog permit list' once the controllers answer");
      }
      progress.reportAndPause(obstacle);
    }
  }

  /** Rethrows {@code error} unless the request may succeed later. */
  static String getRetriableMessage(IOException error) throws IOException {
    if (error instanceof AdminException refusal && !refusal.isRetriable()) {
      throw error;
    }
    return String.valueOf(error.getMessage());
  }

  private String withdraw(RecordedRequest recorded) throws IOException, InterruptedException {
    long permitId = recorded.permit().permitId();
    if (recorded.isShared()) {
      return "An earlier command requested this restart, so it may still take effect. To cancel"
          + " it, run 'stretchlog permit withdraw "
          + permitId
          + "'.";
    }
    try {
      PermitInfo permit = cluster.call(client -> client.withdrawPermit(permitId));
      return "Withdrew permit "
          + permitId
          + "; the node was not stopped."
          + (permit.state() == Permit.State.WITHDRAWING && !permit.isRestart()
              ? " If its process is dead and cannot confirm that, see 'stretchlog permit revoke'."
              : "");
    } catch (AdminException e) {
      if (!e.getError().equals(ControllerError.CONFLICT.name())) {
        throw e;
      }
      return "Permit "
          + permitId
          + " has already been confirmed, and stays until the node has restarted and is in sync. If"
          + " nothing will stop the node, see 'stretchlog permit revoke'.";
    }
  }
}
