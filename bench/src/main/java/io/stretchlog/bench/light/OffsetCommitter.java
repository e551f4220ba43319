package io.stretchlog.bench.light;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.jspecify.annotations.Nullable;

/** Commits a light consumer's positions as often as a default Java consumer does. */
final class OffsetCommitter {
  private static final long INTERVAL_MILLIS = 5_000;

  private final ClientLoop loop;
  private final ClientMetadata metadata;
  private final String groupId;
  private final Consumer<Exception> onError;
  private @Nullable Node coordinator;
  private long nextCommitMillis;

  OffsetCommitter(
      ClientLoop loop, ClientMetadata metadata, String groupId, Consumer<Exception> onError) {
    this.loop = loop;
    this.metadata = metadata;
    this.groupId = groupId;
    this.onError = onError;
  }

  void commitIfDue(String topicName, Map<Integer, Long> positions) {
    if (coordinator == null) {
      findCoordinator();
    } else if (loop.getTimeMillis() >= nextCommitMillis) {
      if (loop.isReady(coordinator)) {
        sendCommit(coordinator, topicName, positions);
      } else if (loop.hasFailed(coordinator)) {
        coordinator = null;
      }
    }
  }

  private void sendCommit(Node connection, String topicName, Map<Integer, Long> positions) {
    nextCommitMillis = loop.getTimeMillis() + INTERVAL_MILLIS;
    OffsetCommitRequestTopic topic = new OffsetCommitRequestTopic().setName(topicName);
    positions.forEach((partition, offset) ->
        topic
            .partitions()
            .add(
                new OffsetCommitRequestPartition()
                    .setPartitionIndex(partition)
                    .setCommittedOffset(offset)));
    loop.sendRequest(
        connection,
        OffsetCommitRequest.Builder.forTopicNames(
            new OffsetCommitRequestData().setGroupId(groupId).setTopics(List.of(topic))),
        response -> response.errorCounts().keySet().forEach(this::checkError),
        () -> checkError(Errors.NETWORK_EXCEPTION));
  }

  private void findCoordinator() {
    metadata.sendToAnyBroker(
        new FindCoordinatorRequest.Builder(new FindCoordinatorRequestData().setKey(groupId)),
        response -> {
          var found = ((FindCoordinatorResponse) response).coordinators().getFirst();
          if (found.errorCode() == 0) {
            // As in the Java client, another id keeps commits from queuing behind a Fetch.
            coordinator =
                metadata.getConnection(
                    new Node(Integer.MAX_VALUE - found.nodeId(), found.host(), found.port()));
          }
        });
  }

  private void checkError(Errors error) {
    if (error != Errors.NONE) {
      onError.accept(error.exception());
      coordinator = null;
    }
  }
}
