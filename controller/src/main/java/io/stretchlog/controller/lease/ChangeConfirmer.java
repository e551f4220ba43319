package io.stretchlog.controller.lease;

import io.stretchlog.agent.lease.LeaseKind;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.LeaseVersion;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Delays the acknowledgement of a change of ACLs, users, quotas or topic settings until every
 * broker has that change, or has lost its lease and cannot renew it. See docs/leases.md.
 */
public final class ChangeConfirmer {
  /** Longer than a read lease, and shorter than the timeout of a broker's request. */
  private static final long TIMEOUT_MILLIS = 8_000;

  private final LeaseSurveyor surveyor;
  private final Supplier<MetadataImage> committedImage;
  private List<Consumer<ControllerResult>> waitingCallbacks = new ArrayList<>();
  private long confirmedVersion;
  private boolean isSurveyRunning;

  public ChangeConfirmer(LeaseSurveyor surveyor, Supplier<MetadataImage> committedImage) {
    this.surveyor = surveyor;
    this.committedImage = committedImage;
  }

  /**
   * Returns a callback for the commit of a change, which delays a success on its way to {@code
   * callback}. A request that has changed nothing waits too, because it may repeat one that failed.
   */
  public Consumer<ControllerResult> delaySuccess(Consumer<ControllerResult> callback) {
    return result -> {
      if (result.isSuccess() && committedImage.get().getFeatureLevel() >= FeatureLevel.LEVEL_2) {
        waitingCallbacks.add(callback);
        startSurveyIfNeeded();
      } else {
        callback.accept(result);
      }
    };
  }

  private void startSurveyIfNeeded() {
    if (isSurveyRunning || waitingCallbacks.isEmpty()) {
      return;
    }
    List<Consumer<ControllerResult>> callbacks = waitingCallbacks;
    waitingCallbacks = new ArrayList<>();
    MetadataImage image = committedImage.get();
    long version = LeaseVersion.readFrom(image);
    if (version == confirmedVersion) {
      callbacks.forEach(callback -> callback.accept(ControllerResult.SUCCESS));
      return;
    }
    isSurveyRunning = true;
    surveyor.runSurvey(
        image,
        version,
        TIMEOUT_MILLIS,
        ChangeConfirmer::isInEffect,
        survey -> {
          isSurveyRunning = false;
          ControllerResult result =
              isInEffect(survey) ? ControllerResult.SUCCESS : createFailure(survey);
          if (result.isSuccess()) {
            confirmedVersion = version;
          }
          callbacks.forEach(callback -> callback.accept(result));
          startSurveyIfNeeded();
        });
  }

  /** A broker serves only with both leases, so the final expiry of either suffices. */
  private static boolean isInEffect(LeaseSurvey survey) {
    List<Node> nodes = survey.listUnconfirmedNodes();
    long controllerCount = nodes.stream().filter(node -> !node.isBroker()).count();
    long regionCount = nodes.stream().filter(Node::isBroker).map(Node::region).distinct().count();
    return Stream.of(LeaseKind.values())
        .anyMatch(kind ->
            !kind.isQuorum(controllerCount, regionCount - 1)
                && survey.getWaitNanos(kind, _ -> true) == 0);
  }

  private static ControllerResult createFailure(LeaseSurvey survey) {
    return new ControllerResult(
        ControllerError.UNAVAILABLE,
        "the change is stored, but nodes %s have not confirmed it, and their brokers may still serve clients without it. Repeat the request to confirm it"
            .formatted(survey.listUnconfirmedNodes().stream().map(Node::nodeId).toList()));
  }
}
