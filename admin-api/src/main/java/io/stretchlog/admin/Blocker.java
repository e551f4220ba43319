package io.stretchlog.admin;

import java.util.List;

/**
 * One reason for which the gate waits.
 *
 * @param nodeId the node at fault, or -1
 * @param partitionCount the number of affected partitions
 * @param partitions the first few of them, as {@code topic-index}
 */
public record Blocker(String reason, int nodeId, int partitionCount, List<String> partitions) {
  /** Returns a blocker that concerns no particular partition. */
  public static Blocker of(String reason, int nodeId) {
    return new Blocker(reason, nodeId, 0, List.of());
  }

  /** Returns the reason, followed by the partitions. */
  public String describe() {
    if (partitionCount == 0) {
      return reason;
    }
    int omittedCount = partitionCount - partitions.size();
    return reason
        + ": "
        + String.join(", ", partitions)
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }
}
