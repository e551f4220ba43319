package io.stretchlog.bench.light;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;

/** A light consumer's incremental Fetch session with one broker, with the Java defaults. */
final class FetchSession {
  private static final int MAX_WAIT_MILLIS = 500;
  private static final int MAX_RESPONSE_BYTES = 50 << 20;
  private static final int MAX_PARTITION_BYTES = 1 << 20;

  private final Set<Integer> partitions = new LinkedHashSet<>();
  private final Set<Integer> advancedPartitions = new LinkedHashSet<>();
  private FetchMetadata session = FetchMetadata.INITIAL;

  void addPartition(int partition) {
    partitions.add(partition);
  }

  void markAdvanced(int partition) {
    advancedPartitions.add(partition);
  }

  FetchRequest.SimpleBuilder buildRequest(
      String rack, String topicName, Uuid topicId, Map<Integer, Long> positions) {
    FetchTopic topic = new FetchTopic().setTopic(topicName).setTopicId(topicId);
    for (int partition : session.isFull() ? partitions : advancedPartitions) {
      topic
          .partitions()
          .add(
              new FetchPartition()
                  .setPartition(partition)
                  .setFetchOffset(positions.getOrDefault(partition, 0L))
                  .setPartitionMaxBytes(MAX_PARTITION_BYTES));
    }
    advancedPartitions.clear();
    return new FetchRequest.SimpleBuilder(
        new FetchRequestData()
            .setMaxWaitMs(MAX_WAIT_MILLIS)
            .setMinBytes(1)
            .setRackId(rack)
            .setMaxBytes(MAX_RESPONSE_BYTES)
            .setSessionId(session.sessionId())
            .setSessionEpoch(session.epoch())
            .setTopics(topic.partitions().isEmpty() ? List.of() : List.of(topic)));
  }

  void advanceEpoch(int sessionId) {
    if (sessionId == FetchMetadata.INVALID_SESSION_ID) {
      session = FetchMetadata.INITIAL;
    } else {
      session =
          session.isFull() ? FetchMetadata.newIncremental(sessionId) : session.nextIncremental();
    }
  }
}
