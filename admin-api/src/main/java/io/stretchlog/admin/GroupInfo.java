package io.stretchlog.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code GET /v1/groups/NAME}. */
public record GroupInfo(
    GroupList.Summary summary, List<Member> members, List<PartitionLag> partitions) {
  public record Member(String memberId, String clientId, String address, int partitionCount) {}

  /** A partition that is assigned or has a committed offset. Null means none, or unknown. */
  public record PartitionLag(
      String topic,
      int partition,
      @Nullable Long committedOffset,
      @Nullable Long endOffset,
      @Nullable Long lagRecords,
      @Nullable Long lagMillis,
      @Nullable String memberId) {}
}
