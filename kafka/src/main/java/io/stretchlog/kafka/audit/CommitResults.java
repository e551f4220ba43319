package io.stretchlog.kafka.audit;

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
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;

/** Pairs the offsets of an OffsetCommit or TxnOffsetCommit request with their results. */
final class CommitResults {
  private final ClusterView view;
  private final List<OffsetResets.Reset> commits = new ArrayList<>();

  /** By topic and partition index. A client can make {@code TopicPartition}s collide. */
  private final Map<String, Map<Integer, Short>> errorCodes = new HashMap<>();

  private CommitResults(ClusterView view) {
    this.view = view;
  }

  static List<OffsetResets.Reset> listCommits(
      ClusterView view, OffsetCommitRequestData request, OffsetCommitResponseData response) {
    var results = new CommitResults(view);
    for (var topic : response.topics()) {
      topic
          .partitions()
          .forEach(each ->
              results.addResult(
                  topic.name(), topic.topicId(), each.partitionIndex(), each.errorCode()));
    }
    for (var topic : request.topics()) {
      topic
          .partitions()
          .forEach(each ->
              results.addOffset(
                  topic.name(), topic.topicId(), each.partitionIndex(), each.committedOffset()));
    }
    return results.commits;
  }

  static List<OffsetResets.Reset> listCommits(
      ClusterView view, TxnOffsetCommitRequestData request, TxnOffsetCommitResponseData response) {
    var results = new CommitResults(view);
    for (var topic : response.topics()) {
      topic
          .partitions()
          .forEach(each ->
              results.addResult(
                  topic.name(), topic.topicId(), each.partitionIndex(), each.errorCode()));
    }
    for (var topic : request.topics()) {
      topic
          .partitions()
          .forEach(each ->
              results.addOffset(
                  topic.name(), topic.topicId(), each.partitionIndex(), each.committedOffset()));
    }
    return results.commits;
  }

  /** If a request repeats a partition, one success suffices to change its offset. */
  private void addResult(String name, Uuid topicId, int partitionIndex, short errorCode) {
    errorCodes
        .computeIfAbsent(resolveName(name, topicId), _ -> new HashMap<>())
        .merge(partitionIndex, errorCode, (earlier, later) -> earlier == 0 ? earlier : later);
  }

  private void addOffset(String name, Uuid topicId, int partitionIndex, long offset) {
    String topicName = resolveName(name, topicId);
    Short errorCode = errorCodes.getOrDefault(topicName, Map.of()).get(partitionIndex);
    if (errorCode != null) {
      commits.add(
          new OffsetResets.Reset(new TopicPartition(topicName, partitionIndex), offset, errorCode));
    }
  }

  /** Newer versions identify a topic only by its id. */
  private String resolveName(String name, Uuid topicId) {
    if (!name.isEmpty()) {
      return name;
    }
    TopicRoute route = view.findTopic(topicId);
    return route == null ? topicId.toString() : route.getName();
  }
}
