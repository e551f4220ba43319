package io.stretchlog.simulator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * A client of one simulated controller's admin API, below HTTP. The blocking methods run the
 * simulation.
 */
public record SimulatedAdmin(SimulatedCluster cluster, String region, String schedulerRegion) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A response; {@code body} is JSON if the result is a success. */
  public record Response(ControllerResult result, ByteString body) {
    public <T> T parse(Class<T> type) {
      if (!result.isSuccess()) {
        throw new AssertionError("the admin request failed: " + result);
      }
      try {
        return JSON.readValue(body.toByteArray(), type);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    ControllerError error() {
      return result.error();
    }
  }

  /** Returns a client with the credentials of this region's scheduler. */
  SimulatedAdmin asScheduler() {
    return new SimulatedAdmin(cluster, region, region);
  }

  /**
   * Sends a request. The callback never runs if the controller is down, or stops before it answers.
   */
  public void send(String method, String path, Object body, Consumer<Response> callback) {
    Wire.AdminRequest request;
    try {
      request =
          Wire.AdminRequest.newBuilder()
              .setMethod(method)
              .setPath(path)
              .setSchedulerRegion(schedulerRegion)
              .setBody(
                  body == null
                      ? ByteString.EMPTY
                      : ByteString.copyFrom(JSON.writeValueAsBytes(body)))
              .build();
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    SimulatedProcess process = cluster.getProcess(SimulatedCluster.getControllerId(region));
    process.execute(() ->
        process
            .controller()
            .executeAdminRequest(
                request,
                response ->
                    callback.accept(
                        new Response(
                            MetadataCodec.decodeResult(response), response.getAdminBody()))));
  }

  Response call(String method, String path, Object body) {
    AtomicReference<Response> response = new AtomicReference<>();
    send(method, path, body, response::set);
    cluster.scheduler.runUntil(() -> response.get() != null, 30_000);
    return response.get();
  }

  ClusterStatus getStatus() {
    return call("GET", "/v1/status", null).parse(ClusterStatus.class);
  }

  void createTopic(String name, int partitionCount) {
    call("POST", "/v1/topics", new TopicInfo.CreateRequest(name, partitionCount, Map.of()))
        .parse(TopicInfo.class);
  }

  /** Requests a permit for a stop that keeps the disk, and returns its id. */
  long requestPermit(int nodeId) {
    return requestPermit(new PermitRequest(nodeId, false, false, "test"));
  }

  long requestPermit(PermitRequest request) {
    return call("POST", "/v1/permits", request).parse(PermitInfo.class).permitId();
  }

  PermitInfo getPermit(long permitId) {
    return call("GET", "/v1/permits/" + permitId, null).parse(PermitInfo.class);
  }

  Response confirmPermit(long permitId) {
    return call("POST", "/v1/permits/" + permitId + "/confirm", null);
  }

  Response withdrawPermit(long permitId) {
    return call("DELETE", "/v1/permits/" + permitId, null);
  }

  Response revokePermit(long permitId) {
    return call("POST", "/v1/permits/" + permitId + "/revoke", null);
  }

  Response startMove(String topic, int partitionIndex, int targetBrokerId) {
    return call("POST", "/v1/moves", new MoveInfo.Request(topic, partitionIndex, targetBrokerId));
  }

  /**
   * Asks for the plan of a recovery from a single copy, and if the loss is accepted, executes it
   * after the wait that the plan names.
   */
  RecoveryInfo recoverFromSingleCopy(int survivorId, boolean acceptDataLoss) {
    RecoveryInfo plan = sendRecovery(survivorId, null).parse(RecoveryInfo.class);
    if (acceptDataLoss) {
      cluster.scheduler.runForMillis(plan.leaseWaitMillis());
    }
    return acceptDataLoss
        ? sendRecovery(survivorId, plan.planId()).parse(RecoveryInfo.class)
        : plan;
  }

  Response sendRecovery(int survivorId, String planId) {
    return call("POST", "/v1/recoveries", new RecoveryInfo.Request(survivorId, null, planId));
  }

  List<MoveInfo> listMoves() {
    return List.of(call("GET", "/v1/moves", null).parse(MoveInfo[].class));
  }
}
