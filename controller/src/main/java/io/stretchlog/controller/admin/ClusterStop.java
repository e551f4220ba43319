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
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Transport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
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
  private static final Wire.AgentRequest STOP_REQUEST =
      Wire.AgentRequest.newBuilder().setStopsCluster(true).build();

  /** Below the timeout of an admin request. With the default settings, a drain takes up to 13 s. */
  private static final long EXIT_TIMEOUT_MILLIS = 20_000;

  private static final long POLL_INTERVAL_MILLIS = 50;

  private final EventLoop loop;
  private final Transport transport;
  private final long exitDeadlineNanos;
  private final LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc;
  private final int controllerId;
  private final AdminCall call;
  private final SortedSet<Integer> stoppingNodeIds = new TreeSet<>();
  private final SortedSet<Integer> unreachableNodeIds = new TreeSet<>();
  private final Set<Integer> calledNodeIds = new HashSet<>();
  private int outstandingCount;
  private boolean isConfirmed = true;

  public ClusterStop(
      EventLoop loop,
      Transport transport,
      LoopbackRpc<Wire.AgentRequest, Wire.AgentResponse> rpc,
      int controllerId,
      Wire.AdminRequest request,
      Consumer<Wire.ControllerResponse> callback) {
    this.loop = loop;
    this.transport = transport;
    exitDeadlineNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(EXIT_TIMEOUT_MILLIS);
    this.rpc = rpc;
    this.controllerId = controllerId;
    call = new AdminCall(request, List.of(), response -> callback.accept(response.build()));
  }

  /** Stops this controller last, because it must see the other nodes end. */
  public void stopNodes(MetadataImage image, long nowMillis) {
    call.runGuarded(() -> {
      call.requireAuthority(null);
      call.requireEmptyBody();
      if (image.getVersion() == 0) {
        throw new RequestException(
            ControllerError.CONFLICT,
            "controller %d has no metadata, so it knows no node. Use --via with a region whose controller has its disk; if none has, send SIGUSR1 to every node"
                .formatted(controllerId));
      }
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
    rpc.call(
        nodeId,
        STOP_REQUEST,
        TIMEOUT_MILLIS,
        response -> {
          response.getRegisteredNodeIdsList().forEach(otherId -> stopOtherNode(otherId, true));
          response.getConnectedNodeIdsList().forEach(otherId -> stopOtherNode(otherId, true));
          awaitConfirmation(nodeId);
        },
        _ -> {
          if (mustRespond) {
            unreachableNodeIds.add(nodeId);
          }
          completeNode();
        });
  }

  /** The end of a session alone can also be a pause or a cut, so it needs the confirmation. */
  private void awaitConfirmation(int nodeId) {
    rpc.call(
        nodeId,
        Wire.AgentRequest.newBuilder().setAwaitsStop(true).build(),
        Math.max(1, TimeUnit.NANOSECONDS.toMillis(exitDeadlineNanos - loop.nanoTime())),
        response -> {
          isConfirmed &= response.getHasStopped();
          awaitSessionEnd(nodeId);
        },
        _ -> retryUntilDeadline(nodeId, () -> awaitConfirmation(nodeId)));
  }

  private void awaitSessionEnd(int nodeId) {
    if (transport.isUp(nodeId)) {
      retryUntilDeadline(nodeId, () -> awaitSessionEnd(nodeId));
    } else {
      stoppingNodeIds.add(nodeId);
      completeNode();
    }
  }

  private void retryUntilDeadline(int nodeId, Runnable retry) {
    if (loop.nanoTime() - exitDeadlineNanos < 0) {
      loop.scheduleMillis(POLL_INTERVAL_MILLIS, retry);
    } else {
      unreachableNodeIds.add(nodeId);
      completeNode();
    }
  }

  private void completeNode() {
    if (--outstandingCount == 0) {
      stoppingNodeIds.add(controllerId);
      rpc.call(
          controllerId, STOP_REQUEST, TIMEOUT_MILLIS, _ -> sendResponse(), _ -> sendResponse());
    }
  }

  private void sendResponse() {
    call.respond(
        new ClusterStopInfo(
            List.copyOf(stoppingNodeIds), List.copyOf(unreachableNodeIds), isConfirmed));
  }
}
