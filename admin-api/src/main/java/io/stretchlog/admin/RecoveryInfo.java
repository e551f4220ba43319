package io.stretchlog.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stretchlog.storage.api.OffsetRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The plan, or the outcome, of a recovery from a single copy.
 *
 * @param isExecuted false if this is only the plan
 * @param warning what may be lost
 * @param partitions the partitions without a majority whose best reachable voter is on the broker,
 *     and those with records that no replica holds
 * @param planId a digest of what the plan discards
 * @param unfencedNodeIds the controllers, and the brokers of the survivor's region, that do not
 *     answer and could renew the abandoned copies' write leases; each blocks the execution until it
 *     answers or is in {@link Request#endedNodeIds}
 * @param leaseWaitMillis how long such a lease may still be held, which blocks the execution too
 */
public record RecoveryInfo(
    boolean isExecuted,
    String warning,
    List<PartitionRecovery> partitions,
    String planId,
    List<Integer> unfencedNodeIds,
    long leaseWaitMillis) {
  public RecoveryInfo {
    // A controller of release 0.2.1 omits it.
    unfencedNodeIds = Objects.requireNonNullElse(unfencedNodeIds, List.of());
  }

  /**
   * One partition.
   *
   * @param lastIndex the last log entry that the surviving copy holds
   * @param abandonedBrokerIds the brokers whose copies are discarded
   * @param lostRanges the committed offsets that no remaining replica holds; consumers will skip
   *     them
   */
  public record PartitionRecovery(
      String partition,
      long lastIndex,
      List<Integer> abandonedBrokerIds,
      List<OffsetRange> lostRanges) {}

  /**
   * The body of {@code POST /v1/recoveries}.
   *
   * @param topic null for all topics
   * @param acceptDataLoss false to get only the plan
   * @param planId the plan to execute; required with {@code acceptDataLoss}
   * @param endedNodeIds the operator's statement that these nodes' processes have ended, and do not
   *     start on their data directories while an abandoned broker may run
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Request(
      int survivorBrokerId,
      @Nullable String topic,
      boolean acceptDataLoss,
      @Nullable String planId,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> endedNodeIds) {
    public Request {
      endedNodeIds = List.copyOf(Objects.requireNonNullElse(endedNodeIds, List.of()));
    }

    /** Executes the plan {@code planId}, or asks for a plan if it is null. */
    public Request(int survivorBrokerId, @Nullable String topic, @Nullable String planId) {
      this(survivorBrokerId, topic, planId != null, planId, List.of());
    }
  }
}
