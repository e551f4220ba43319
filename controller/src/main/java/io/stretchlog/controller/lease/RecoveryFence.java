package io.stretchlog.controller.lease;

import io.stretchlog.agent.lease.LeaseKind;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.LeaseVersion;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Establishes that the brokers which a single-copy recovery abandons have lost their write leases,
 * and cannot renew them. Each renewal needs a controller, or a broker of the survivor's region, so
 * all of those must store the recovery's lease version. See docs/leases.md.
 */
public final class RecoveryFence {
  private static final long SURVEY_TIMEOUT_MILLIS = 2_500;

  /**
   * What one recovery has to fence.
   *
   * @param endedNodeIds the nodes whose processes have ended, by the operator's statement
   */
  public record Scope(
      String survivorRegion, Set<Integer> abandonedBrokerIds, List<Integer> endedNodeIds) {}

  /**
   * What a recovery waits for.
   *
   * @param unfencedNodeIds the nodes that could renew a lease, and need the operator's statement
   * @param waitMillis the time until the last write lease of an abandoned broker has expired
   */
  public record Status(List<Integer> unfencedNodeIds, long waitMillis) {
    private static final Status FENCED = new Status(List.of(), 0);

    /** Returns a success if the recovery may proceed. */
    public ControllerResult toResult() {
      if (!unfencedNodeIds.isEmpty()) {
        return new ControllerResult(
            ControllerError.BLOCKED,
            "nodes %s do not answer, and could let the abandoned copies acknowledge writes. Start them, or end their processes and name them in endedNodeIds (--ended-node)"
                .formatted(unfencedNodeIds));
      }
      return waitMillis == 0
          ? ControllerResult.SUCCESS
          : new ControllerResult(
              ControllerError.BLOCKED,
              "the abandoned copies may hold a write lease for another %d ms; repeat the request then"
                  .formatted(waitMillis));
    }
  }

  private final EventLoop loop;
  private final LeaseSurveyor surveyor;

  /** When each node was first stated to have ended. It may have granted leases until then. */
  private final Map<Integer, Long> statementNanos = new HashMap<>();

  public RecoveryFence(EventLoop loop, LeaseSurveyor surveyor) {
    this.loop = loop;
    this.surveyor = surveyor;
  }

  /** Passes what a recovery would wait for, if it were the next change of {@code image}. */
  public void checkPlan(MetadataImage image, Scope scope, Consumer<Status> callback) {
    surveyNodes(image, LeaseVersion.readFrom(image) + 1, scope, callback);
  }

  /** Passes what the recovery that {@code image} contains still waits for. */
  public void confirmFence(MetadataImage image, Scope scope, Consumer<Status> callback) {
    surveyNodes(image, LeaseVersion.readFrom(image), scope, callback);
  }

  private void surveyNodes(
      MetadataImage image, long versionLimit, Scope scope, Consumer<Status> callback) {
    if (image.getFeatureLevel() < FeatureLevel.LEVEL_2 || scope.abandonedBrokerIds().isEmpty()) {
      callback.accept(Status.FENCED);
      return;
    }
    surveyor.runSurvey(
        image,
        versionLimit,
        SURVEY_TIMEOUT_MILLIS,
        survey -> survey.listUnconfirmedNodes().stream().noneMatch(surveyor::isReachable),
        survey -> callback.accept(computeStatus(survey, scope)));
  }

  private Status computeStatus(LeaseSurvey survey, Scope scope) {
    List<Integer> grantorIds =
        survey.listUnconfirmedNodes().stream()
            .filter(node -> !node.isBroker() || node.region().equals(scope.survivorRegion()))
            .map(Node::nodeId)
            .toList();
    scope.endedNodeIds().forEach(nodeId -> statementNanos.putIfAbsent(nodeId, loop.nanoTime()));
    statementNanos
        .keySet()
        .removeIf(nodeId -> !grantorIds.contains(nodeId) || !scope.endedNodeIds().contains(nodeId));
    long waitNanos =
        statementNanos.values().stream()
            .mapToLong(nanos -> nanos + LeaseKind.WRITE.getExpiryAgeNanos() - loop.nanoTime())
            .reduce(
                survey.getWaitNanos(LeaseKind.WRITE, scope.abandonedBrokerIds()::contains),
                Math::max);
    return new Status(
        grantorIds.stream().filter(nodeId -> !statementNanos.containsKey(nodeId)).toList(),
        Math.ceilDiv(waitNanos, TimeUnit.MILLISECONDS.toNanos(1)));
  }
}
