package io.stretchlog.admin;

import java.util.List;

/**
 * The result of a request to stop the whole cluster.
 *
 * @param stoppingNodeIds the nodes that have ended, and the answering controller, which exits next
 * @param unreachableNodeIds the nodes that have not confirmed their end, except decommissioned
 *     brokers
 * @param isConfirmed false if the controller or a stopping node runs a release before 0.3.1, so
 *     that the stopping nodes may still write
 */
public record ClusterStopInfo(
    List<Integer> stoppingNodeIds, List<Integer> unreachableNodeIds, boolean isConfirmed) {
  public static final String PATH = "/v1/cluster/stop";
}
