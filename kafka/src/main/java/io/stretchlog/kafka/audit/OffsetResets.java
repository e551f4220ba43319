package io.stretchlog.kafka.audit;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.requests.OffsetCommitRequest;

/**
 * Selects the commits of one connection that can be resets. On the wire a reset equals the commit
 * of a consumer with manually assigned partitions, whose periodic advances are omitted.
 */
final class OffsetResets implements Connection.Attachment {
  private static final int MAX_REMEMBERED_COUNT = 1_024;
  private static final String DEFAULT_ADMIN_CLIENT_ID_PREFIX = "adminclient";

  record Reset(TopicPartition partition, long offset, short errorCode) {}

  /** The last committed offsets, all of {@link #groupId}. */
  private final Map<TopicPartition, Long> offsets = new HashMap<>();

  private String groupId = "";

  /** Returns whether {@code request}, an OffsetCommit, comes from outside its group. */
  static boolean isStandaloneCommit(KafkaRequest request) {
    return getBody(request).generationIdOrMemberEpoch() < 0;
  }

  /**
   * Returns the partitions of a standalone commit, unless it only advances offsets that the same
   * connection has committed before.
   */
  static List<Reset> findResets(
      ClusterView view, KafkaRequest request, OffsetCommitResponseData response) {
    Map<TopicPartition, Short> errorCodes = new HashMap<>();
    for (var topic : response.topics()) {
      String name = resolveName(view, topic.name(), topic.topicId());
      for (var partition : topic.partitions()) {
        errorCodes.put(new TopicPartition(name, partition.partitionIndex()), partition.errorCode());
      }
    }
    List<Reset> resets = new ArrayList<>();
    for (var topic : getBody(request).topics()) {
      String name = resolveName(view, topic.name(), topic.topicId());
      for (var partition : topic.partitions()) {
        TopicPartition key = new TopicPartition(name, partition.partitionIndex());
        Short errorCode = errorCodes.get(key);
        if (errorCode != null) {
          resets.add(new Reset(key, partition.committedOffset(), errorCode));
        }
      }
    }
    OffsetResets history =
        request.getConnection().getAttachment(OffsetResets.class, OffsetResets::new);
    boolean isAdvance = history.recordCommit(getBody(request).groupId(), resets);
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

  /** Newer versions identify a topic only by its id. */
  private static String resolveName(ClusterView view, String name, Uuid topicId) {
    if (!name.isEmpty()) {
      return name;
    }
    TopicRoute route = view.findTopic(topicId);
    return route == null ? topicId.toString() : route.getName();
  }

  private static OffsetCommitRequestData getBody(KafkaRequest request) {
    return ((OffsetCommitRequest) request.getBody()).data();
  }
}
