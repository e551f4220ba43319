package io.stretchlog.agent;

import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.RpcFailure;
import io.stretchlog.transport.RpcHandler;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A node's calls to the controllers. It tracks their leader from the hints in their responses. */
public final class ControllerChannel {
  private static final long RETRY_DELAY_MILLIS = 100;

  private final EventLoop loop;
  private final LoopbackRpc<Wire.ControllerRequest, Wire.ControllerResponse> rpc;

  /** The local region's controller comes first. */
  private final List<Integer> controllerIds = new ArrayList<>();

  /** By controller, the leader that it last named. */
  private final Map<Integer, Integer> leaderHints = new HashMap<>();

  private int leaderNodeId = Groups.NO_NODE;
  private int nextCandidateIndex;
  private Supplier<MetadataImage> imageSupplier = () -> MetadataImage.EMPTY;

  ControllerChannel(EventLoop loop, Transport transport, List<PeerAddress> controllers) {
    this.loop = loop;
    this.rpc =
        new LoopbackRpc<>(
            loop,
            transport,
            Service.CONTROLLER,
            Wire.ControllerRequest.parser(),
            Wire.ControllerResponse.parser());
    for (PeerAddress controller : controllers) {
      boolean isLocal = controller.region().equals(transport.getLocalNode().region());
      controllerIds.add(isLocal ? 0 : controllerIds.size(), controller.nodeId());
    }
  }

  /** Makes every request name the node's image, so that a controller can refuse a foreign one. */
  void setImageSupplier(Supplier<MetadataImage> supplier) {
    imageSupplier = supplier;
  }

  /** Sets the server side; only a controller has one. */
  public void setHandler(RpcHandler<Wire.ControllerRequest, Wire.ControllerResponse> handler) {
    rpc.setHandler(handler);
  }

  /**
   * Sends {@code request} to the leader. It is resent only if it is known not to have been
   * executed. A timeout or a lost session is answered with {@link ControllerError#UNAVAILABLE}.
   */
  public void callLeader(
      Wire.ControllerRequest request,
      long timeoutMillis,
      Consumer<Wire.ControllerResponse> callback) {
    attemptCall(
        request, loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis), true, callback);
  }

  /** Sends {@code request} to every reachable controller, and ignores those that do not answer. */
  void callAll(
      Wire.ControllerRequest request,
      long timeoutMillis,
      Consumer<Wire.ControllerResponse> onResponse) {
    for (int controllerId : controllerIds) {
      if (rpc.isReachable(controllerId)) {
        call(controllerId, request, timeoutMillis, onResponse, failure -> {});
      }
    }
  }

  /** Calls the nearest controller that follows a leader, or else the nearest reachable one. */
  void callNearest(
      Wire.ControllerRequest request,
      long timeoutMillis,
      Consumer<Wire.ControllerResponse> onResponse,
      Consumer<RpcFailure> onFailure) {
    int controllerId =
        controllerIds.stream()
            .filter(rpc::isReachable)
            .min(
                Comparator.comparing(
                    id -> leaderHints.getOrDefault(id, Groups.NO_NODE) == Groups.NO_NODE))
            .orElse(controllerIds.getFirst());
    call(controllerId, request, timeoutMillis, onResponse, onFailure);
  }

  /** Sends {@code request} once to one controller, which may be this node. */
  public void call(
      int controllerId,
      Wire.ControllerRequest request,
      long timeoutMillis,
      Consumer<Wire.ControllerResponse> onResponse,
      Consumer<RpcFailure> onFailure) {
    rpc.call(
        controllerId,
        request.toBuilder().setPosition(imageSupplier.get().encodePosition()).build(),
        timeoutMillis,
        response -> {
          leaderHints.put(controllerId, response.getLeaderNodeId());
          if (response.getLeaderNodeId() != Groups.NO_NODE || controllerId == leaderNodeId) {
            leaderNodeId = response.getLeaderNodeId();
          }
          onResponse.accept(response);
        },
        failure -> {
          leaderHints.remove(controllerId);
          if (controllerId == leaderNodeId) {
            leaderNodeId = Groups.NO_NODE;
          }
          onFailure.accept(failure);
        });
  }

  private void attemptCall(
      Wire.ControllerRequest request,
      long deadlineNanos,
      boolean isFirstAttempt,
      Consumer<Wire.ControllerResponse> callback) {
    long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - loop.nanoTime());
    if (remainingMillis <= 0) {
      callback.accept(
          createUnavailableResponse(
              "no controller leader is reachable; two of the three controllers must be up and"
                  + " connected"));
      return;
    }
    Runnable retry =
        () ->
            loop.scheduleMillis(
                isFirstAttempt ? 0 : RETRY_DELAY_MILLIS,
                () -> attemptCall(request, deadlineNanos, false, callback));
    int controllerId = chooseCandidate();
    call(
        controllerId,
        request,
        remainingMillis,
        response -> {
          if (MetadataCodec.decodeResult(response).error() == ControllerError.NOT_LEADER) {
            retry.run();
          } else {
            callback.accept(response);
          }
        },
        failure -> {
          if (failure == RpcFailure.NO_SESSION) {
            retry.run();
          } else {
            callback.accept(
                createUnavailableResponse(
                    "controller "
                        + controllerId
                        + " did not answer ("
                        + failure
                        + "); the request may still take effect"));
          }
        });
  }

  private int chooseCandidate() {
    if (leaderNodeId != Groups.NO_NODE && rpc.isReachable(leaderNodeId)) {
      return leaderNodeId;
    }
    nextCandidateIndex = (nextCandidateIndex + 1) % controllerIds.size();
    return controllerIds.get(nextCandidateIndex);
  }

  private static Wire.ControllerResponse createUnavailableResponse(String message) {
    return MetadataCodec.encodeResult(new ControllerResult(ControllerError.UNAVAILABLE, message))
        .build();
  }
}
