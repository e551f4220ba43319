package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.BrokerAliases;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitions;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData.ListPartitionReassignmentsTopics;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterPartitionReassignmentsRequest;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.ListPartitionReassignmentsRequest;
import org.jspecify.annotations.Nullable;

/** Partition reassignments and leader elections, which the controller gates. */
public final class PlacementHandlers {
  private final ClusterView view;
  private final ControllerClient controller;

  public PlacementHandlers(ClusterView view, ControllerClient controller) {
    this.view = view;
    this.controller = controller;
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.ALTER_PARTITION_REASSIGNMENTS, this::handleAlterReassignments);
    registry.register(ApiKeys.LIST_PARTITION_REASSIGNMENTS, this::handleListReassignments);
    registry.register(ApiKeys.ELECT_LEADERS, this::handleElectLeaders);
  }

  private void handleAlterReassignments(KafkaRequest request) {
    AuthorizedOperations.requireClusterOperation(request, AclOperation.ALTER);
    var body = ((AlterPartitionReassignmentsRequest) request.getBody()).data();
    var response =
        new AlterPartitionReassignmentsResponseData()
            .setAllowReplicationFactorChange(body.allowReplicationFactorChange())
            .setErrorMessage(null);
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    for (ReassignableTopic topic : body.topics()) {
      var topicResult = new ReassignableTopicResponse().setName(topic.name());
      response.responses().add(topicResult);
      for (ReassignablePartition partition : topic.partitions()) {
        var result =
            new ReassignablePartitionResponse().setPartitionIndex(partition.partitionIndex());
        topicResult.partitions().add(result);
        List<Integer> replicas = partition.replicas();
        assembler.addControllerCall(
            callback -> {
              if (replicas != null && replicas.isEmpty()) {
                throw new InvalidReplicaAssignmentException("The replica list is empty");
              }
              controller
                  .onBehalfOf(request.getActor())
                  .reassignPartition(
                      topic.name(),
                      partition.partitionIndex(),
                      replicas == null
                          ? List.of()
                          : convertToRaftOrder(request, topic.name(), partition),
                      callback);
            },
            error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
      }
    }
    assembler.startParts();
  }

  /**
   * Metadata lists the replica of the client's region first. A list in that order keeps its
   * preferred Raft leader's region, or all leaders would move to the client's.
   */
  private List<Integer> convertToRaftOrder(
      KafkaRequest request, String topicName, ReassignablePartition target) {
    MetadataImage image = view.getImage();
    Topic topic = image.findTopic(topicName);
    Partition partition =
        topic == null ? null : image.findPartition(topic.getGroupId(target.partitionIndex()));
    Node leader = partition == null ? null : image.findNode(partition.preferredLeaderNodeId());
    if (leader == null
        || BrokerAliases.isReassignmentTool(request)
        || !view.isInRegion(target.replicas().getFirst(), request.getClientRegion())) {
      return target.replicas();
    }
    return view.sortRegionFirst(target.replicas(), leader.region());
  }

  private void handleListReassignments(KafkaRequest request) {
    AuthorizedOperations.requireClusterOperation(request, AclOperation.DESCRIBE);
    List<ListPartitionReassignmentsTopics> filter =
        ((ListPartitionReassignmentsRequest) request.getBody()).data().topics();
    MetadataImage image = view.getImage();
    Map<String, OngoingTopicReassignment> topics = new TreeMap<>();
    for (Partition partition : image.getMovingGroups()) {
      Topic topic = image.findTopic(partition.topicId());
      Move move = partition.move();
      if (topic == null || move == null || !matchesFilter(filter, topic, partition)) {
        continue;
      }
      List<Integer> replicas = new ArrayList<>(partition.getReplicaNodeIds());
      replicas.add(move.target().nodeId());
      topics
          .computeIfAbsent(topic.name(), name -> new OngoingTopicReassignment().setName(name))
          .partitions()
          .add(
              new OngoingPartitionReassignment()
                  .setPartitionIndex(partition.partitionIndex())
                  .setReplicas(replicas.stream().distinct().toList())
                  .setAddingReplicas(List.of(move.target().nodeId()))
                  .setRemovingReplicas(List.of(move.source().nodeId())));
    }
    request.respond(
        new ListPartitionReassignmentsResponseData()
            .setErrorMessage(null)
            .setTopics(List.copyOf(topics.values())));
  }

  private static boolean matchesFilter(
      @Nullable List<ListPartitionReassignmentsTopics> filter, Topic topic, Partition partition) {
    return filter == null
        || filter.stream()
            .anyMatch(entry ->
                entry.name().equals(topic.name())
                    && entry.partitionIndexes().contains(partition.partitionIndex()));
  }

  private void handleElectLeaders(KafkaRequest request) {
    AuthorizedOperations.requireClusterOperation(request, AclOperation.ALTER);
    ElectLeadersRequestData body = ((ElectLeadersRequest) request.getBody()).data();
    if (body.electionType() != ElectionType.PREFERRED.value) {
      throw new InvalidRequestException(
          "Unclean elections are refused: they can lose acknowledged records");
    }
    ElectLeadersResponseData response = new ElectLeadersResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForController(request, response);
    boolean isForAllPartitions = body.topicPartitions() == null;
    for (TopicPartitions topic :
        isForAllPartitions ? listAllPartitions() : body.topicPartitions()) {
      var topicResult = new ReplicaElectionResult().setTopic(topic.topic());
      response.replicaElectionResults().add(topicResult);
      for (int index : topic.partitions()) {
        assembler.addControllerCall(
            callback ->
                controller
                    .onBehalfOf(request.getActor())
                    .electPreferredLeader(topic.topic(), index, callback),
            error -> {
              if (!isForAllPartitions || !error.is(Errors.ELECTION_NOT_NEEDED)) {
                topicResult
                    .partitionResult()
                    .add(
                        new PartitionResult()
                            .setPartitionId(index)
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message()));
              }
            });
      }
    }
    assembler.startParts();
  }

  private Collection<TopicPartitions> listAllPartitions() {
    return view.listTopics().stream()
        .map(route ->
            new TopicPartitions()
                .setTopic(route.getName())
                .setPartitions(
                    IntStream.range(0, route.getTopic().getPartitionCount()).boxed().toList()))
        .toList();
  }
}
