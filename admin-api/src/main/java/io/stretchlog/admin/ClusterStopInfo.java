package io.stretchlog.admin;

import java.util.List;

/**
 * The result of a request to stop the whole cluster.
 *
 * @param stoppingNodeIds the nodes that have confirmed that they exit
 * @param unreachableNodeIds the nodes that did not answer, except decommissioned brokers
 */
public record ClusterStopInfo(List<Integer> stoppingNodeIds, List<Integer> unreachableNodeIds) {
  public static final String PATH = "/v1/cluster/stop";
}
