package io.stretchlog.admin;

import java.util.List;
import java.util.Map;

/**
 * The cluster's releases and feature level.
 *
 * @param minRelease the oldest release that a node may be started with
 * @param nodeIdsByRelease the nodes whose current process has reported
 * @param blockers what keeps the upgrade from its next state
 */
public record UpgradeStatus(
    State state,
    int featureLevel,
    String minRelease,
    Map<String, List<Integer>> nodeIdsByRelease,
    List<String> blockers) {
  public static final String PATH = "/v1/upgrade";
  public static final String FINALIZE_PATH = PATH + "/finalize";

  /** The steps of an upgrade. Nodes can return to the previous release in the first two. */
  public enum State {
    /** Some node is not known to support the next level. */
    IN_PROGRESS,
    READY_TO_FINALIZE,
    /** Nodes are raising their directories' format version. The level rises when all have. */
    FINALIZING,
    FINALIZED
  }
}
