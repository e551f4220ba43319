package io.stretchlog.kubernetes;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stretchlog.admin.Blocker;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.RestartState;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import java.util.List;
import java.util.Map;

/** Controller responses and pods of region {@code a}. Ids from 1000 on are controllers. */
public final class Fixtures {
  public static final long INCARNATION = 7;

  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private Fixtures() {}

  public static NodeStatus createNode(int nodeId, Node.State state, boolean isUp) {
    return JSON.convertValue(
        Map.of(
            "id",
            nodeId,
            "region",
            "a",
            "state",
            state,
            "isUp",
            isUp,
            "incarnation",
            INCARNATION,
            "replicaCount",
            5),
        NodeStatus.class);
  }

  public static NodeStatus createUpNode(int nodeId) {
    return createNode(nodeId, Node.State.ACTIVE, true);
  }

  public static ClusterStatus createStatus(List<NodeStatus> nodes, PermitInfo... permits) {
    return JSON.convertValue(
        Map.of(
            "brokers",
            nodes.stream().filter(node -> node.id() < 1000).toList(),
            "controllers",
            nodes.stream().filter(node -> node.id() >= 1000).toList(),
            "permits",
            List.of(permits)),
        ClusterStatus.class);
  }

  /** The permit's id is its node's id. */
  public static PermitInfo createPermit(
      int nodeId, Permit.State state, String reason, boolean isRestart) {
    List<Blocker> blockers =
        state == Permit.State.WAITING
            ? List.of(new Blocker("broker 301 is unreachable", 301, 1, List.of("events-0")))
            : List.of();
    return new PermitInfo(
        nodeId,
        nodeId,
        "a",
        INCARNATION,
        state,
        false,
        isRestart,
        0,
        reason,
        0,
        false,
        false,
        blockers);
  }

  public static NodePod createPod(int nodeId, boolean isRunning) {
    return new NodePod(
        nodeId >= 1000 ? Role.CONTROLLER : Role.BROKER,
        nodeId,
        "uid-" + nodeId,
        "revision",
        true,
        false,
        isRunning,
        isRunning,
        false,
        null,
        RestartState.INITIAL,
        3600,
        false);
  }
}
