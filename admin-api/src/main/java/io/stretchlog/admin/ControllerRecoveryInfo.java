package io.stretchlog.admin;

import java.util.List;

/**
 * The plan, or the outcome, of a recovery of the controller group from a broker's metadata.
 *
 * @param isExecuted false if this is only the plan
 * @param warning what may be lost
 * @param sourceBrokerId a reachable broker with the highest {@code metadataVersion}
 * @param unreachableBrokerIds the brokers whose copies could not be compared, and may be newer
 */
public record ControllerRecoveryInfo(
    boolean isExecuted,
    String warning,
    int sourceBrokerId,
    long metadataVersion,
    int topicCount,
    List<Integer> unreachableBrokerIds) {
  public static final String PATH = "/v1/controller-recoveries";

  /**
   * The body of a {@code POST} to {@link #PATH}.
   *
   * @param acceptDataLoss false to get only the plan
   */
  public record Request(boolean acceptDataLoss) {}
}
