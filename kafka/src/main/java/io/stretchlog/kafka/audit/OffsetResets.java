package io.stretchlog.kafka.audit;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;

/**
 * Selects the commits of one connection that can be resets. On the wire a reset equals the commit
 * of a consumer with manually assigned partitions, whose periodic advances are omitted.
 */
final class OffsetResets implements Connection.Attachment {
  private static final int MAX_REMEMBERED_COUNT = 1_024;
  private static final String DEFAULT_ADMIN_CLIENT_ID_PREFIX = "adminclient";

  /** {@code errorCode} is the partition's result. */
  record Reset(TopicPartition partition, long offset, short errorCode) {}

  /** The last committed offsets, all of {@link #groupId}. */
  private final Map<TopicPartition, Long> offsets = new HashMap<>();

  private String groupId = "";

  /** Returns whether {@code request} is a commit that names a generation of its group. */
  static boolean isMembersCommit(KafkaRequest request) {
    return switch (request.getBody().data()) {
      case OffsetCommitRequestData commit -> commit.generationIdOrMemberEpoch() >= 0;
      case TxnOffsetCommitRequestData commit -> commit.generationIdOrMemberEpoch() >= 0;
      default -> false;
    };
  }

  /**
   * Returns the partitions of a standalone commit, unless it only advances offsets that the same
   * connection has committed before.
   */
  static List<Reset> findResets(KafkaRequest request, String groupId, List<Reset> resets) {
    OffsetResets history =
        request.getConnection().getAttachment(OffsetResets.class, OffsetResets::new);
    boolean isAdvance = history.recordCommit(groupId, resets);
    return isAdvance && !request.getHeader().clientId().startsWith(DEFAULT_ADMIN_CLIENT_ID_PREFIX)
        ? List.of()
        : resets;
  }

  /** Returns whether each offset is known to be at least this connection's previous one. */
  private boolean recordCommit(String commitGroupId, List<Reset> commits) {
    if (!groupId.equals(commitGroupId)) {
      groupId = commitGroupId;
      offsets.clear();
    }
    boolean isAdvance = true;
    for (Reset commit : commits) {
      Long previous = offsets.get(commit.partition());
      isAdvance &= previous != null && commit.offset() >= previous;
      if (commit.errorCode() == 0 && (previous != null || offsets.size() < MAX_REMEMBERED_COUNT)) {
        offsets.put(commit.partition(), commit.offset());
      }
    }
    return isAdvance;
  }
}
