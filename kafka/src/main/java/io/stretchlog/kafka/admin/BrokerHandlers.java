package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.partition.PartitionClient;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeLogDirsRequestData.DescribableLogDirTopic;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.DescribeLogDirsRequest;

/** DescribeLogDirs, which describes the answering broker. */
public final class BrokerHandlers {
  private final ClusterView view;
  private final PartitionClient partitions;
  private final Path dataDirectory;

  public BrokerHandlers(ClusterView view, PartitionClient partitions, Path dataDirectory) {
    this.view = view;
    this.partitions = partitions;
    this.dataDirectory = dataDirectory;
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.DESCRIBE_LOG_DIRS, this::handleDescribeLogDirs);
  }

  private void handleDescribeLogDirs(KafkaRequest request) {
    AuthorizedOperations.requireClusterOperation(request, AclOperation.DESCRIBE);
    var filter = ((DescribeLogDirsRequest) request.getBody()).data().topics();
    Map<String, DescribableLogDirTopic> requestedByName = new HashMap<>();
    if (filter != null) {
      filter.forEach(topic -> requestedByName.putIfAbsent(topic.topic(), topic));
    }
    DescribeLogDirsResult directory =
        new DescribeLogDirsResult().setLogDir(dataDirectory.toString());
    ResponseAssembler assembler =
        ResponseAssembler.createForPartitions(
            request, new DescribeLogDirsResponseData().setResults(List.of(directory)));
    for (TopicRoute route : view.listTopics()) {
      DescribableLogDirTopic requested = requestedByName.get(route.getName());
      if (filter != null && requested == null) {
        continue;
      }
      IntStream indexes =
          requested == null
              ? IntStream.range(0, route.getTopic().getPartitionCount())
              : requested.partitions().stream().mapToInt(Integer::intValue).distinct();
      DescribeLogDirsTopic topic = new DescribeLogDirsTopic().setName(route.getName());
      indexes
          .filter(index -> partitions.findView(route.getGroupId(index)) != null)
          .forEach(index -> {
            var replica = new DescribeLogDirsPartition().setPartitionIndex(index);
            topic.partitions().add(replica);
            assembler.addPart(done -> fillSize(route.getGroupId(index), replica, done));
          });
      if (!topic.partitions().isEmpty()) {
        directory.topics().add(topic);
      }
    }
    assembler.startParts();
  }

  private void fillSize(long groupId, DescribeLogDirsPartition replica, Runnable onDone) {
    partitions.<Long>queryPartition(
        groupId,
        (owner, responder) -> responder.accept(owner.getStoredBytes(groupId)),
        sizeBytes -> {
          // The replica may have been deleted meanwhile.
          replica.setPartitionSize(Math.max(0, sizeBytes));
          onDone.run();
        });
  }
}
