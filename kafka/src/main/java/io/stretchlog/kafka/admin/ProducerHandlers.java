package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.proto.PartitionProto.ProducerDescription;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;

/** DescribeProducers, confirmed by each partition's leader. It omits archived producers. */
public final class ProducerHandlers {
  private final ClusterView view;
  private final PartitionClient partitions;

  public ProducerHandlers(ClusterView view, PartitionClient partitions) {
    this.view = view;
    this.partitions = partitions;
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.DESCRIBE_PRODUCERS, this::handleDescribeProducers);
    registry.register(ApiKeys.WRITE_TXN_MARKERS, new MarkerHandler(view, partitions));
  }

  private void handleDescribeProducers(KafkaRequest request) {
    DescribeProducersResponseData response = new DescribeProducersResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForPartitions(request, response);
    for (TopicRequest topic : ((DescribeProducersRequest) request.getBody()).data().topics()) {
      TopicRoute route = view.findTopic(topic.name());
      TopicResponse topicResult = new TopicResponse().setName(topic.name());
      response.topics().add(topicResult);
      for (int index : topic.partitionIndexes().stream().distinct().toList()) {
        Errors error = view.checkAccess(request, AclOperation.READ, route, topic.name(), index);
        var result = new PartitionResponse().setPartitionIndex(index).setErrorCode(error.code());
        topicResult.partitions().add(result);
        if (route != null && error == Errors.NONE) {
          assembler.addPart(done -> describeProducers(route.getGroupId(index), result, done));
        }
      }
    }
    assembler.startParts();
  }

  private void describeProducers(long groupId, PartitionResponse result, Runnable done) {
    partitions.<Optional<List<ProducerDescription>>>queryPartition(
        groupId,
        (owner, responder) ->
            owner
                .getTransactions()
                .describeProducers(groupId, found -> responder.accept(Optional.ofNullable(found))),
        producers -> {
          // The admin client retries after no other error.
          result.setErrorCode(
              (producers.isPresent() ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER).code());
          producers
              .orElse(List.of())
              .forEach(each -> result.activeProducers().add(convertProducer(each)));
          done.run();
        });
  }

  private static ProducerState convertProducer(ProducerDescription producer) {
    return new ProducerState()
        .setProducerId(producer.getId())
        .setProducerEpoch(producer.getEpoch())
        .setLastSequence(producer.getLastSequence())
        .setLastTimestamp(producer.getLastTimeMillis())
        .setCoordinatorEpoch(-1)
        .setCurrentTxnStartOffset(producer.getFirstOffset());
  }
}
