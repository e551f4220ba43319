package io.stretchlog.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /v1/topics/NAME/usage}.
 *
 * @param unavailableBrokerIds the brokers whose clients are missing from the rates
 */
public record TopicUsage(List<Integer> unavailableBrokerIds, List<PartitionUsage> partitions) {
  /** The offsets and the size are those of the leader's replica, or null if it did not answer. */
  public record PartitionUsage(
      int partition,
      @Nullable Long startOffset,
      @Nullable Long endOffset,
      @Nullable Long sizeBytes,
      TrafficInfo.Rates rates) {}
}
