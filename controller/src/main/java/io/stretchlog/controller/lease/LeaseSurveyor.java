package io.stretchlog.controller.lease;

import io.stretchlog.agent.LoopbackRpc;
import io.stretchlog.metadata.LeaseVersion;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Fills a {@link LeaseSurvey} by polling the reachable nodes until each has confirmed. */
public final class LeaseSurveyor {
  private static final long POLL_MILLIS = 25;
  private static final long QUERY_TIMEOUT_MILLIS = 8_000;

  private final EventLoop loop;
  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc;

  public LeaseSurveyor(EventLoop loop, LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc) {
    this.loop = loop;
    this.rpc = rpc;
  }

  boolean isReachable(Node node) {
    return rpc.isReachable(node.nodeId());
  }

  /**
   * Surveys the lease version of {@code image}, and the grants below {@code versionLimit}. Calls
   * {@code callback} in a later task, when {@code isComplete} holds or after {@code timeoutMillis}.
   */
  void runSurvey(
      MetadataImage image,
      long versionLimit,
      long timeoutMillis,
      Predicate<LeaseSurvey> isComplete,
      Consumer<LeaseSurvey> callback) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    new Poller(image, versionLimit)
        .pollNodes(isComplete.or(survey -> survey.getElapsedNanos() >= timeoutNanos), callback);
  }

  private final class Poller {
    private final MetadataImage image;
    private final LeaseSurvey survey;
    private final Wire.AgentRequest request;
    private final Set<Integer> pendingNodeIds = new HashSet<>();

    Poller(MetadataImage image, long versionLimit) {
      this.image = image;
      survey = new LeaseSurvey(loop, image);
      request = Wire.AgentRequest.newBuilder().setLeaseVersionLimit(versionLimit).build();
    }

    void pollNodes(Predicate<LeaseSurvey> isFinished, Consumer<LeaseSurvey> callback) {
      for (Node node : image.getNodes()) {
        if (!survey.isConfirmed(node.nodeId())
            && isReachable(node)
            && pendingNodeIds.add(node.nodeId())) {
          queryNode(node.nodeId());
        }
      }
      loop.scheduleMillis(
          POLL_MILLIS,
          () -> {
            if (isFinished.test(survey)) {
              callback.accept(survey);
            } else {
              pollNodes(isFinished, callback);
            }
          });
    }

    private void queryNode(int nodeId) {
      rpc.call(
          nodeId,
          request,
          QUERY_TIMEOUT_MILLIS,
          response -> {
            pendingNodeIds.remove(nodeId);
            if (response.getLeaseState().getLeaseVersion() >= LeaseVersion.readFrom(image)) {
              survey.addConfirmation(nodeId, response);
            }
          },
          _ -> pendingNodeIds.remove(nodeId));
    }
  }
}
