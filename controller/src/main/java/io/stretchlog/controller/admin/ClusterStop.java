package io.stretchlog.controller.admin;

import io.stretchlog.admin.ClusterStopInfo;
import io.stretchlog.agent.LoopbackRpc;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import io.stretchlog.transport.FeatureLevel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request to stop every node without the gate. Any controller executes it, without a leader.
 * Its metadata can be stale, so it also stops the nodes that the responses name. Nothing is stored,
 * so it does not affect a process that starts later.
 */
public final class ClusterStop {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterStop.class);
  private static final long TIMEOUT_MILLIS = 2_500;

  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc;
  private final int controllerId;
  private final AdminCall call;
  private final SortedSet<Integer> stoppingNodeIds = new TreeSet<>();
  private final SortedSet<Integer> unreachableNodeIds = new TreeSet<>();
  private final Set<Integer> calledNodeIds = new HashSet<>();
  private int outstandingCount;

  public ClusterStop(
      LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc,
      int controllerId,
      Wire.AdminRequest request,
      Consumer<Wire.ControllerResponse> callback) {
    this.rpc = rpc;
    this.controllerId = controllerId;
    call = new AdminCall(request, List.of(), response -> callback.accept(response.build()));
  }

  /** Stops this controller last, because it must outlive the calls to the other nodes. */
  public void stopNodes(MetadataImage image, long nowMillis) {
    call.runGuarded(() -> {
      call.requireAuthority(null);
      call.requireEmptyBody();
      if (image.getTargetFeatureLevel() < FeatureLevel.LEVEL_2) {
        throw new RequestException(
            ControllerError.CONFLICT,
            "the feature level is %d; below level 2, stop the cluster with SIGTERM to every node"
                .formatted(image.getFeatureLevel()));
      }
      LOGGER.warn("An operator stops the whole cluster");
      AuditEvents.logEvent(
          AuditEvents.create(Category.CHANGE, call.getActor(), "cluster.stop", "cluster", "")
              .setTimeMillis(nowMillis)
              .build());
      for (Node node : image.getNodes()) {
        stopOtherNode(node.nodeId(), node.state() != Node.State.DECOMMISSIONED);
      }
    });
  }

  private void stopOtherNode(int nodeId, boolean mustRespond) {
    if (nodeId == controllerId || !calledNodeIds.add(nodeId)) {
      return;
    }
    outstandingCount++;
    stopNode(
        nodeId,
        mustRespond,
        response -> {
          response.getRegisteredNodeIdsList().forEach(otherId -> stopOtherNode(otherId, true));
          response.getConnectedNodeIdsList().forEach(otherId -> stopOtherNode(otherId, true));
          if (--outstandingCount == 0) {
            stopNode(controllerId, true, _ -> sendResponse());
          }
        });
  }

  /** {@code onFinished} gets an empty response if the node does not answer. */
  private void stopNode(int nodeId, boolean mustRespond, Consumer<Wire.AgentResponse> onFinished) {
    rpc.call(
        nodeId,
        Wire.AgentRequest.newBuilder().setStopsCluster(true).build(),
        TIMEOUT_MILLIS,
        response -> {
          stoppingNodeIds.add(nodeId);
          onFinished.accept(response);
        },
        _ -> {
          if (mustRespond) {
            unreachableNodeIds.add(nodeId);
          }
          onFinished.accept(Wire.AgentResponse.getDefaultInstance());
        });
  }

  private void sendResponse() {
    call.respond(
        new ClusterStopInfo(List.copyOf(stoppingNodeIds), List.copyOf(unreachableNodeIds)));
  }
}
